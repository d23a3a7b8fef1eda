# A subscription that begins just after a takeover gets a possible gap

Status: open

**Found by.** The history checker's `gaps`, in one of two runs with `--seed 1 --scenario plain --networks 1 --episodes pause --faults 20`.

**Promise.** A subscriber that keeps up has no gap while one reachable relay is honest.

**Symptom.** A subscription began 0.1 s after a standby had taken over. It lost no message, but 69 s later it got a possible gap from 0 to the start of its first run.

**Cause, inferred.** Only `reportBranch` gives such a range. `recordBranch` takes a branch as owed if its last frame is dated after the subscription's start. The superseded publisher's can be,
because its clock is ahead or because it has not yet learned of the takeover. The record does not hold the branch, and does not explain the delay.

**No fix was tried.** The date is all that tells this branch from one that another route's majority confirmed.

**Test.** `TestBranchBeforeTheStartGivesNoGapDespiteAFastPublisherClock` in internal/subscribercore is an expected failure.

# A resumed subscription misses a hidden run if each side of a partition has a takeover

Status: fixed

**Found by** an independent test of the clients, on real processes.

**Promise.** A confirmed message is delivered, or lies in a reported gap.

**Symptom.** A stream moves during a partition. A consumer resumes with `--after` in run B of the new route. The old route then confirms a message of the lower run A,
and its standby C continues A. A standby D follows B last. After the partition the consumer has only the possible gap between B and D, which omits A.

**Cause** (read). A is an ancestor of C, so only C is a branch. `checkBranches` drops it, because the gap between B and D includes it. That gap begins at the last
message only in a resumed subscription. If A was busy, its last batch used to be a branch of its own, until the fix of
[subscription-after-takeover-gets-late-gap](subscription-after-takeover-gets-late-gap.md).

**Fix.** In both subscribers, a resumed subscription reports a possible gap from 0 for a branch whose whole run lies within a possible gap.
The first fix missed an idle D: the consumer then received C within the reported range. Any frame that continues a run below the resumed one now gives the gap.

**Rejected option.** Beginning its first possible gap at 0 was tried. It needs no branch, but gives every resumed consumer that range after a plain crash, which two tests forbid.
It would also cover [a lost first batch of the continuing run](lasting-partition-hides-second-run.md).

**Cost.** A second gap for a resumed subscription that has skipped a run which only a minority of the relays had.

**Test.** The scenarios `resume_reports_the_runs_below_a_skipped_branch` and `resume_reports_a_lower_run_that_one_within_a_gap_continues` of both subscribers.

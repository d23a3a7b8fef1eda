# A subscription that begins just after a takeover gets a possible gap

Status: fixed

**Found by.** The history checker's `gaps`, in one of two runs with `--seed 1 --scenario plain --networks 1 --episodes pause --faults 20`.

**Promise.** A subscriber that keeps up has no gap while one reachable relay is honest.

**Symptom.** A subscription began 0.1 s after a standby had taken over. It lost no message, but 69 s later it got a possible gap from 0 to the start of its first run.

**Cause.** A busy publisher sends batches between the standby's reading of the proofs and its claim. The new run does not name them, so each relay kept the last as a
branch, and announced it at the next move or restart. A subscriber judges a branch by its date, and a publisher's network time may be a round and a second ahead.

**Fix.** The order of events replaces the date. After its first batch the standby tells each relay that had acknowledged the claim before the run started
(`Attach.acknowledged_claim_stream_ids`). That relay treats its frames of the run that the standby continues as ancestors: they were published before any frame at
which a subscription starts without a gap. For a subscriber on another route, the standby's later messages are the branch. A relay also keeps no branch below the
message that the new run names. One that [missed the claim](missed-takeover-gives-late-gap.md) keeps its branch.

**Rejected on paper.** A margin on the date hides a confirmed message within it. Comparing the publishers' routes assumes that no relay acknowledges both runs.

**Cost.** One small frame for each relay at a publisher's start, and one more write of the run file.

**Test.** internal/relay/takeover_test.go, and `TestOnlyRelaysThatPrecededTheStartAreToldOfTheirAcknowledgedClaim` in internal/publishercore. On real processes, with
500 lines a second and a clock 2 s ahead, four of four such subscriptions got the gap before the fix, and none of four after it.

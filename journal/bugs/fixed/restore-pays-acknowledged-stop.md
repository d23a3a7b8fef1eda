# A restore pays a relay for the start of a stop that the lost history had recorded

Status: fixed

**Found by** a lead from an independent test of pay, and reproduced on real processes during the fix of [second-restart-hides-first-stop](second-restart-hides-first-stop.md).

**Promise.** A stop longer than the grace is unpaid from the missed keepalive.

**Symptom.** With a grace of 6 s, a relay stopped for 10.5 s, from 4.5 s before a backup. After a restore from that backup it had no `unpaid_ms`, and lost the pay for 5.0 s.
With a restart of the ledger in place of the restore it lost that for 8.2 s. Six stops at other times were paid alike in both runs, to within a second.

**Cause.** The backup had the relay as present, and its silence as undecided. The lost history had acknowledged the stop, so the relay no longer reported its length.

**Fix.** A keepalive always has the last stop's length, and says whether a node has acknowledged it. The ledger already ignores a stop from before its last recorded keepalive. No attempt failed.

**Cost.** A few bytes in each keepalive. A further stop in the lost history still replaces the first, which gains less than a grace.

**Test.** `TestUptimeTrackerDatesPausesAndRestarts` in internal/view.

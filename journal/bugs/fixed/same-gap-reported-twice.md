# A subscriber gets the same possible gap several times

Status: fixed

**Found by.** A tester's lead, which was then reproduced on separate processes.

**Symptom.** Two publishers start together, and each reaches two of five relays. Ten of 24 subscribers with `--live-backup` got the same `GapError` two to four
times, with no message between them. Nothing is lost, but a program that restores its state at each gap repeats that work. In the model a minority run that is
first announced as a branch does the same. 1,500 seeds of the model's random faults, which have no such runs, gave no repeat.

**Cause.** `checkContinuity` (internal/subscribercore/order.go) remembers only the last minority run, so it reports again whenever frames of two runs alternate.
Branches have a record of their own.

**Fix.** `emitAction` omits a possible gap that lies within those reported since the last delivery (reported_gap.go, and its port in web/subscriber).

**Rejected** (by reading). Omitting it after a delivery too. A program that has restored its state and gone on would not learn of the later loss.

**Cost.** None. Gaps can still overlap, and one can recur after a delivery.

**Tests.** `TestRepeatedGapScenarios`, whose vectors the port replays, and `TestOnlyACoveredPossibleGapIsOmitted` in internal/subscribercore. With the fix none of the 24
subscribers got a repeat.

# A late round lets a stop of up to two graces be paid

Status: open

**Found by.** The history checker's `stopped_time`, in one of four networks.

**Symptom.** A relay was paused for 8.6 s, with a grace of 6 s. All ledger nodes restarted meanwhile, which made one round last 3.7 s. The relay was paid in full.

**Cause.** A round that is late by less than the grace is observed, and so paid, but `hasGracePassed` counts it as one round. docs/ledger-rules.md states that rule. The checker
leaves only unobserved time out of the grace.

**Not fixed.** No fix was tried. Counting the delay would take from a running relay the time in which it reconnects. Calling every late round unobserved would make all pay for it depend on the publishers' reports.

**Test.** `TestStopBeyondTheGraceIsUnpaidDespiteALateRound` in internal/ledger/state, an expected failure. `TestShortRunKeepsEveryPromise` logs a stop that is within the
check's limit without the delay.

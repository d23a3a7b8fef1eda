# An epoch's end makes the rest of a late round unobserved

Status: fixed

**Found by.** `TestStateAgainstModel`, in about one of 10,000 histories.

**Symptom.** A round of 30 s, with a grace of 33 s, was paid in full. If an epoch ended 14 s into it, running relays were unpaid for the other 16 s, unless a publisher reported them.

**Cause.** `SealRound` (internal/ledger/state/rounds.go) judged the gap again after each settlement. The time had then advanced to the epoch's end, so every keepalive looked overdue.

**Fix.** Rules 3 judge a gap once.

**Cost.** None.

**Test.** `TestEpochEndMakesNoLateRoundUnobserved` in internal/ledger/state.

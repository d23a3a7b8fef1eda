# A relay's outage is paid up to the end of the epoch in which it began

Status: open

**Found by.** The history checker's `stopped_time`, in its [first run](lenient-pay-checks.md).

**Symptom.** A relay was dead for 8.6 s, from 4.2 s before an epoch's end, and only the time after that end was unpaid. With
600 s epochs, an outage of 60 s costs 40 s of pay within an epoch, and 22 s if it begins 30 s before the end. The excess is at most one
grace of rounds. Slow rounds prolong it: on an overloaded machine a relay was paid for 9.6 s of a 10 s epoch in which it was dead.

**Cause.** `closeClocks` (internal/ledger/state/pay_clock.go) pays a relay whose keepalive is overdue but within the grace. The
absence that follows cannot move the pay clock back into the settled epoch.

**Not fixed.** No fix was tried. The settlement could leave that time undecided, as it does after a ledger outage.

**Test.** `TestOutageCostsTheSamePayAcrossAnEpochEnd` in internal/ledger/state, an expected failure.

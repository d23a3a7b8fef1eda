# A maintenance during an issuer's outage burns pay for time that is already unpaid

Status: open

**Found by.** An independent test of audits and verdicts.

**Promise.** An honest relay loses at most the pay for the time that it did not serve. A removal excuses an outage until the subscriber has a
grant that shows it.

**Symptom.** A running relay was in maintenance for 20 s of a 60 s epoch, and was paid for 40 s. The sponsor's daemon was down meanwhile.
Receipts then burned another 2.9 s of pay, in two of two runs, and over 8 s when the daemon ran and only the subscribers could not reach it.
Without either fault nothing was burned.

**Cause.** Subscribers without a new grant count the whole maintenance as an outage. `recordRoute` (internal/withholding/route_change.go) forgets
the removal of a relay that returns, and an issuer that was down never saw it, so the fix of
[receipts-outlast-position](receipts-outlast-position.md) does not apply. The ledger subtracts only one presence grace of a running relay's maintenance.

**Test.** test/reproductions/core/maintenance-without-issuer-burns-pay.sh, also with `FAULT=partition`.

# A maintenance during an issuer's outage burns pay for time that is already unpaid

Status: fixed

**Found by.** An independent test of audits and verdicts.

**Promise.** An honest relay loses at most the pay for the time that it did not serve. A removal excuses an outage until the subscriber has a
grant that shows it.

**Symptom.** A running relay was in maintenance for 20 s of a 60 s epoch, and was paid for 40 s. The sponsor's daemon was down meanwhile.
Receipts then burned another 2.9 s of pay, in two of two runs, and over 8 s when the daemon ran and only the subscribers could not reach it.
Without either fault nothing was burned.

**Cause.** Subscribers without a new grant count the whole maintenance as an outage. `recordRoute` (internal/withholding/route_change.go) forgot
the removal of a relay that returns, and an issuer that was down never saw it, so the fix of
[receipts-outlast-position](receipts-outlast-position.md) did not apply. The ledger subtracts only one presence grace of a running relay's maintenance.

**Fix.** The issuer keeps the period between a removal and the return, and a lease keeps the periods of its recent primaries. The absence excuses
an outage for as long as the subscriber's grant can have named the relay, unless a new grant came within a presence grace. If the route's version
changed while the issuer missed more than a presence grace of rounds, that whole time counts as an absence of each holder. The grants from before a
restart are unknown, and count as naming the relay.

Subtracting the whole maintenance in the ledger was rejected: a relay could then drop for as long as it had been in maintenance.

**Cost.** A relay that was really out keeps that pay, up to the length of the issuer's outage, if its stream's route changed meanwhile. An absence
is known to a tick (`T/20`) at each end. This fix left [a third maintenance](third-maintenance-burns-pay.md) and
[an undelivered grant](undelivered-grant-burns-pay.md).

**Test.** `TestOutageDuringMaintenanceClaimsNothingWithoutANewGrant` in internal/issuer.

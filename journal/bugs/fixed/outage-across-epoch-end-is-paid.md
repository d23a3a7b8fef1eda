# A relay's outage is paid up to the end of the epoch in which it began

Status: fixed

**Found by.** The history checker's `stopped_time`, in its [first run](lenient-pay-checks.md).

**Symptom.** A relay was dead for 8.6 s, from 4.2 s before an epoch's end, and only the time after that end was unpaid. With
600 s epochs, an outage of 60 s costs 40 s of pay within an epoch, and 22 s if it begins 30 s before the end. The excess is at most one
grace of rounds. Slow rounds prolong it: on an overloaded machine a relay was paid for 9.6 s of a 10 s epoch in which it was dead.

**Cause.** `closeClocks` (internal/ledger/state/pay_clock.go) pays a relay whose keepalive is overdue but within the grace. The
absence that follows cannot move the pay clock back into the settled epoch.

**Fix.** Under rules 3 the settlement leaves the time after a missed keepalive [undecided](assignment-after-ledger-outage-is-unpaid.md).
The next one pays it as `carried_service_ms`, or lists it as `carried_unpaid_ms`. The pay joins its own epoch, so that epoch's claims reach it.
An absence is unpaid from the missed keepalive, unless a delay of the ledger may have lost that one.

**Rejected.** Adding that time to the next `unpaid_ms` would let it exceed the epoch's length.

**Cost.** A relay whose keepalive is late at an epoch's end receives up to a grace of its pay one epoch later. The history checker
now accepts carried service without an earlier outage, if the previous settlement did not charge that time. Its `stopped_time` no
longer counts unobserved time toward the grace, which the rules never did.

**Upgrade.** Under rules 3 a relay's unpaid time is the sum of `unpaid_ms` and the new `carried_unpaid_ms`, and any charge can have `carried_service_ms`.

**Test.** `TestOutageCostsTheSamePayAcrossAnEpochEnd` and `TestClaimsReachThePayForUndecidedTime` in internal/ledger/state.

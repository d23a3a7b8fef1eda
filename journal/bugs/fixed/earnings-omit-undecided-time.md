# `relay earnings` gives no reason for an epoch that ends in a relay's silence

Status: fixed

**Found by.** An independent test of the commands and books.

**Symptom.** A relay was killed 4 s before the end of a 15 s epoch. That epoch paid 11,779 of 15,000, with `unpaid_ms` 0 and no reason.
Only the text of the next epoch's reasons names the 3,221 ms, so pay and `unpaid_ms` do not add up. The pay itself is right.
The second release paid that epoch in full.

**Cause.** Rules 3 leave the time after a missed keepalive undecided at a settlement, and the `Payment` does not record it, so
`ExplainEarning` (internal/figures/relay.go) has nothing to name. `relay earnings` and `epoch show` also lack a column for the next
payment's `carried_unpaid_ms`. By the code, a relay that returns within the grace gets no reason in either epoch.

**Fix.** Under rules 3 a payment has `undecided_ms`, which is a reason. Both commands print it and `carried_unpaid_ms`.

**Cost.** One field, and two more columns.

**Test.** `TestPaymentStatesItsUndecidedTime` in internal/ledger/state.

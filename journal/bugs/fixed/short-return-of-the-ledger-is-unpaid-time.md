# A short return of the ledger is listed as the relays' unpaid time

Status: fixed

**Found by** `unpaid_time` in [a fault check](../../fault-check-rules-4.md): a running relay had 97 ms of `unpaid_ms` beside two restarts of all nodes, at a load over 400.

**Cause.** A stop of all nodes loses their reports of the last two slots. The slot before those covers the first of them, so an outage started with the second. Just after
another outage, that earlier slot has no sighting either. The time from the first seal to the end of its slot was then neither covered nor unobserved.
Publishers could report it, so only the label was wrong. The run's record was not kept; this is the one way found to such a remainder.

**Fix.** An outage continues the previous one unless a whole slot lies between that one and the lost reports. If an epoch has ended meanwhile, the next payment does not carry that time as unpaid.

**Other options** (not built).

- End every outage with the first whole slot after it. That needs no correction across an epoch's end, but hides up to two slots of every relay's downtime after each outage.
- Cover a silence of under three *observed* slots. It pays a relay that was down in that time.
- Subtract the time that publishers report from `unpaid_ms`. It misses a relay whose streams have no running publisher.

**Tests.** `TestShortReturnOfTheLedgerLeavesNoUnpaidTime` in internal/ledger/state fails without the fix. Fourteen pairs of restarts of real processes, up to 0.5 s after the first seal
and at a load of 55, did not show the bug: the nodes had reported before the next round.

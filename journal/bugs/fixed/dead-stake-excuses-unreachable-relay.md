# Dead stake excuses for ever a relay whose downtime began within three epochs of its loss

Status: fixed

**Found by.** An independent test of audits and verdicts.

**Promise.** Relays that stay absent for over three epochs no longer excuse others, and downtime beyond the excuses ejects.

**Symptom.** Two of 12 relays were killed for good (`T` = 20 s). One epoch later a third began to refuse every connection, and kept
sending keepalives. Eleven epochs after that it was active, and its latest verdicts still counted as a shared outage, in two of two runs. It
lost most of its pay. When it began only four epochs after the kills, no verdict counted as shared, and it was ejected in one of two runs.

**Cause.** `recordSharedOutage` (internal/ledger/state/downtime.go) renews `SharedOutageAtMs` of every down relay that has a recent one, as long as
the dead stake exceeds 15%. A relay that a sentinel accuses counts as down, so it joins the dead relays' group and never leaves it.
[dead-relays-excuse-for-ever](dead-relays-excuse-for-ever.md) covers only a relay that fails later.

**Fix.** Under rules 3, once the dead stake excuses only its own group, a relay that sends keepalives is not part of that group.

**What remains.** On real processes no later case counted as shared, but that network of 12 relays seated a jury only every three epochs,
each of which suspended the relay. It kept about 5% of its pay and was not ejected; see [path-fault-droppers-stay](../path-fault-droppers-stay.md).

**Cost.** In a partition of over three epochs, a relay on the minority side that still reaches the ledger is excused only if such relays
hold over 15% of stake by themselves, or by the jurors' controls.

**Test.** `TestDeadStakeStopsExcusingARelayThatSendsKeepalives` in internal/ledger/state.

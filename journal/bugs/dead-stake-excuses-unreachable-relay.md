# Dead stake excuses for ever a relay whose downtime began within three epochs of its loss

Status: open

**Found by.** An independent test of audits and verdicts.

**Promise.** Relays that stay absent for over three epochs no longer excuse others, and downtime beyond the excuses ejects.

**Symptom.** Two of 12 relays were killed for good (`T` = 20 s). One epoch later a third began to refuse every connection, and kept
sending keepalives. Eleven epochs after that it was active, and its latest verdicts still counted as a shared outage, in two of two runs. It
lost most of its pay. When it began only four epochs after the kills, no verdict counted as shared, and it was ejected in one of two runs.

**Cause.** `recordSharedOutage` (internal/ledger/state/downtime.go) renews `SharedOutageAtMs` of every down relay that has a recent one, as long as
the dead stake exceeds 15%. A relay that a sentinel accuses counts as down, so it joins the dead relays' group and never leaves it.
[dead-relays-excuse-for-ever](dead-relays-excuse-for-ever.md) covers only a relay that fails later.

**Test.** [dead-stake-excuses-unreachable-relay.sh](../../test/reproductions/core/dead-stake-excuses-unreachable-relay.sh)

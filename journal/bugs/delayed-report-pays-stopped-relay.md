# A presence report that waits through a partition pays a stopped relay

Status: open

**Found by.** An independent test of the promises under load and faults.

**Promise.** A relay is paid only for time that it served. A silence beyond the grace is unpaid, except for the uncertainty of a keepalive at each end.

**Symptom.** With `T` = 60 s, a follower lost its peers for 4.5 s as twelve relays were paused for 11.5 s. Six of them, and two in a second run, were unpaid for only 4.0 s to
4.8 s. Without the partition each was unpaid for at least 8.5 s. The second release has the same fault.

Under load, a relay that was cut off for 9.2 s had no unpaid time. The export shows a report of its keepalive 4.2 s after the cut, from a node whose partition had just ended.

**Cause.** The ledger dates a keepalive by the entry of its report. `presenceCollector.run` (internal/ledger/node/presence.go) drops old keepalives only before it submits
them, as [paused-node-reports-stale-keepalives](paused-node-reports-stale-keepalives.md) notes for a pause. A submitted report still reaches the leader after a partition, and starts another grace.

**Test.** test/reproductions/core/delayed-report-pays-stopped-relay.sh

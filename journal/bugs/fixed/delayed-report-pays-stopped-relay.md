# A presence report that waits through a partition pays a stopped relay

Status: fixed

**Found by.** An independent test of the promises under load and faults.

**Promise.** A relay is paid only for time that it served. A silence beyond the grace is unpaid, except for the uncertainty of a keepalive at each end.

**Symptom.** With `T` = 60 s, a follower lost its peers for 4.5 s as twelve relays were paused for 11.5 s. Six of them, and two in a second run, were unpaid for only 4.0 s to
4.8 s. Without the partition each was unpaid for at least 8.5 s. The second release has the same fault.

Under load, a relay that was cut off for 9.2 s had no unpaid time. The export shows a report of its keepalive 4.2 s after the cut, from a node whose partition had just ended.

**Cause.** The ledger dates a keepalive by the entry of its report. `presenceCollector.run` (internal/ledger/node/presence.go) drops old keepalives only before it submits
them, as [paused-node-reports-stale-keepalives](paused-node-reports-stale-keepalives.md) notes for a pause. A submitted report still reaches the leader after a partition, and starts another grace.

**Fix.** Under rules 3 a report carries the time and round at which its node made it, and that dates its keepalives (internal/ledger/state/presence_date.go). The time
is the later of two estimates, so that one wrong clock costs no relay its pay. A report that is older than the grace is ignored.

A keepalive could also wait in a socket, through a pause of the node or a partition from the relay. It now carries its time on that node's own monotonic clock, and
the node ignores one that is over an interval old. That part applies under all rules.

**Rejected options.** Dropping every delayed report would lose the last keepalives of a relay that then stops, and all pay behind a slow node. Dating by the node's
last seal is too early while the node is cut off.

**Cost.** About 20 bytes in each report. A relay whose last report is delayed is shown as present for that much longer, but unpaid.

**Test.** `TestDelayOfTheLastReportChangesNoPayForAStop`, `TestReportOlderThanTheGraceEndsNoAbsence` and `TestPayMatchesTheModelWithDelayedReports` in
internal/ledger/state; `TestKeepaliveThatWaitedInASocketIsIgnored` in internal/ledger/node. `TestRunningRelayIsPaidIfEveryReportIsDelayed` guards the honest relay.

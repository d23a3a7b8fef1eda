# A paused ledger node reported keepalives of relays that had since died

Status: fixed

Found by reading the presence rules.

**Cause.** A node collects keepalives and reports them once in each interval. The ledger dates a keepalive by its report. A node that was paused
reported its collection whenever it resumed, which made an absent relay present, and paid it, for another grace.

**Fix.** The node notes when it heard each relay, and leaves out those that are more than two intervals old.

A pause between that check and the proposal was left to [delayed-report-pays-stopped-relay](delayed-report-pays-stopped-relay.md).

**Cost.** None.

**Test.** `TestPausedNodeReportsNoStaleKeepalive`.

# A relay that restarts twice in a late round is unpaid for longer than it was down

Status: open

**Found by.** An independent test of the ledger and the commands.

**Symptom.** Four absent relays returned at the start of a ledger pause of 4.8 s, served, and restarted just before its end. In two runs, each was unpaid for 0.1 to 1.2 s
more than its whole downtime. The second restart took under a second, and cost about 4 s of pay.

**Cause.** A keepalive reports one stop, and `newUptimeTracker` (internal/view/uptime.go) knows only the last one, also if no node has acknowledged the one before.
`addReportedDowntime` dates the return by that stop's end, although its start shows that the relay ran before.

**Test.** test/reproductions/core/second-restart-postpones-return.sh.

# A relay that restarts twice in a late round is unpaid for longer than it was down

Status: fixed

**Found by.** An independent test of the ledger and the commands.

**Symptom.** Four absent relays returned at the start of a ledger pause of 4.8 s, served, and restarted just before its end. In two runs, each was unpaid for 0.1 to 1.2 s
more than its whole downtime. The second restart took under a second, and cost about 4 s of pay.

**Cause.** A keepalive reports one stop, and `newUptimeTracker` (internal/view/uptime.go) knows only the last one, also if no node has acknowledged the one before.
`addReportedDowntime` dates the return by that stop's end, although its start shows that the relay ran before.

**Rejected option.** Reporting both stops as one of their total length. That moves downtime into time that the relay served, which costs pay if one stop was in unobserved time.

**Fix.** The `heartbeat` file holds the times in which the relay ran without an acknowledged keepalive, and each keepalive lists them. Under rules 3 the ledger pays them as far
back as it would date a return. On real processes, relays that were down for 12 to 13 s were then unpaid for 8 to 9 s, as without the second restart.

**Cost.** The relay rewrites that file after each stop and after its acknowledgement. It keeps the last 16 such times. A liar gains nothing that an early date of its return did not.

**Test.** `TestUptimeBetweenTwoStopsInALateRoundIsPaid` in internal/ledger/state, and `TestUptimeTrackerKeepsUnacknowledgedUptimesAcrossRestarts` in internal/view.

# A relay that stops just after a ledger fault is unpaid from before its stop

Status: fixed

**Found by.** The history checker's `epoch_unpaid_time`, on an overloaded machine.

**Promise.** A relay's unpaid time never exceeds its real downtime.

**Symptom.** A relay was paused 2.7 s after the last keepalive that the ledger recorded, and was unpaid for 1.4 s more than its pause. Another was killed
0.3 s after a restore had ended, before any keepalive was recorded, and was unpaid for 0.13 s more than its 19 s of downtime.

**Cause.** Unpaid time starts at the first missed keepalive, and the ledger cannot tell a lost one from one that was never sent. A node that is cut
off from the majority acknowledges keepalives for up to 2.5 s, and loses them. The first relay used such a node, as far as the export's presence
reports show. A relay that keeps running reaches another node within the grace and loses nothing, so the excess is below one grace for each stop.

**First fix.** A relay sends each keepalive to a majority of the nodes, so one of them belongs to the majority that works. A fault of a minority, as in the first
case, no longer loses it. This applies under all rules. An acknowledgement after the commit would only have shortened the excess.

**What that left.** The second case: the whole ledger was interrupted, and the relay stopped before its first keepalive afterwards. The time from the interruption's end to the
stop is unpaid, normally under an interval. So is the last interval or two of a round that was late by almost a grace. The log is the same as if the relay had died during the interruption.

**Failed attempt.** Paying every relay until its first keepalive is due after an outage made the test pass, but paid dead relays an interval and a round for each outage.
A sponsor paid 560 for service worth 500 in `TestUnobservedTimeCostsTheSponsorNothingWithoutEvidence`, and four other tests failed.

**Second fix.** The log cannot hold what only the relay knows, so the relay now says it. It dates its stops by the gaps in its own heartbeats, and across a restart by a
file's modification time (internal/view/uptime.go). Each keepalive has the time since the last stop and that stop's length, and a node records them for an overdue relay. Under rules 3
the time that an interruption hid stays undecided, also through an absence and a suspension, and the return pays what lies outside the stop
(internal/ledger/state/reported_downtime.go). A relay that never returns gets none of it, which is where the failed attempt went wrong.

**Cost.** The ledger's nodes get twice the keepalives and relay connections with three members, and three times with five. A relay touches a file four times an interval.
A closed stream of such a relay keeps its deposit for up to three more settlements. If the relay returns later than that, the time is unpaid but not listed as its absence, like
unobserved time without a report. A relay that lies, or cannot date its outage, [gains that time](late-round-lengthens-paid-stop.md).

The history checker's `unobserved_time` allowed carried service only in the next settlement. It now allows a grace more while a relay that stopped next to a ledger fault stays down.

**Test.** `TestMajorityOfNodesReportsAKeepaliveWithItsDate` in internal/ledger/node. `TestRelayThatStopsJustAfterALedgerOutageIsPaidUntilItsStop`, `TestInterruptionChangesNoPayForAStop` and
`TestPayMatchesTheModelWithReportedDowntime` in internal/ledger/state. `TestUptimeTrackerDatesPausesAndRestarts` and `TestLedgerRecordsTheDowntimeOfARestartedRelay` in internal/view.
`TestShortRunKeepsEveryPromise` no longer excuses this bug.

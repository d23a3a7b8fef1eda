# A relay that leaves an idle stream just after a ledger outage loses the outage's last part

Status: fixed

**Found by.** An independent test of the promises under load and faults.

**Promise.** A relay that serves throughout a ledger outage is paid for it, and its unpaid time never exceeds its real downtime.

**Symptom.** With `T` = 160 s, a relay served four idle streams through an outage of 22 s, and then began maintenance. Of 24.5 s on each stream it was paid for
17.6 s to 23.6 s, and in a second run for 19.3 s to 24.3 s. With five messages a second it was paid for 24.3 s on each. The second release paid none of the outage.

**Cause.** A `ServicePeriod` (internal/publishercore) ends at the relay's last acknowledgement, and on an idle stream only a heartbeat causes one.
The fix of [maintenance-after-outage-loses-pay](maintenance-after-outage-loses-pay.md) copies that period as it is. Up to `T/20` is lost, 30 s by default.
From the code, a closure or a move of an idle stream loses the same time.

**Fix.** While the ledger's next seal is overdue, and once for each outage that it lists, the publisher pings each relay every second
(publisher/service_ping.go). The answer extends the relay's period on each stream whose run it follows. That also covers a closure, a move and a crash.

**Rejected by reading.** Extending a period to the moment when the relay leaves the route. That pays a frozen relay for up to `T/20`, and does
nothing for one whose host fails.

**Cost.** One `Ping` a second on each of a publisher's connections while it hears no seal. A relay can still lose the last second. If it fails
before the publisher has noticed the outage, at most 9 s with the default epoch, it loses the time since the outage began.

**Test.** `TestIdleStreamHasEvidenceOfServiceBetweenHeartbeats` in publisher.

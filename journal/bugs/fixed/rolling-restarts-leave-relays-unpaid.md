# Repeated restarts of one node at a time leave running relays unpaid

Status: fixed

**Found by** a tester of the ledger, on real processes.

**Symptom.** Three nodes restarted in turn, 24 times in 11 s. Relays that never stopped got 118,500 to 119,000 of 120,000.

**Cause.** A node answers a keepalive at once, and keeps it in memory until the slot ends. It reported earlier only for an overdue relay, which it judged by the last seal's time, and so too late to save the pay. A relay repeated no copy that had failed.

**Fix.** Once one sighting is missed, by the node's own estimate of the time, it answers only after its report is committed. A relay repeats a failed copy within the slot. A sighting covers three slots, so two are left for that. No rule changes.

**Cost.** A stopped node, or one without a quorum, gets up to four attempts from each relay in a slot instead of one. A relay that misses a slot causes an early report.

**Rejected.** Submitting the reports at a shutdown misses crashes. A keepalive on each new connection needs every relay to redial a node as soon as it stops.

**Test.** `TestKeepaliveAfterAMissedSightingIsReportedBeforeItsAnswer` in internal/ledger/node, and `TestFailedCopyIsRepeatedWithinItsInterval` in internal/ledger/daemoncalls.

# A second restart during a ledger outage gets a relay paid for its downtime before the outage

Status: open

**Found by** an independent test of the ledger and the commands.

**Promise.** A relay is paid only for time that it served, and a stop longer than the grace is unpaid from the missed keepalive.

**Symptom.** With a grace of 6 s, three relays stop for 9 s, from 4.5 s before a ledger outage. They have an `unpaid_ms` of 2,400 to 3,500. If they restart once more before the
outage ends, it is 0, and they earn that much more. Commit a889453 shows 0 too, but paid 2 to 5 s less in one run.

**Cause** (read). `newUptimeTracker` (internal/view/uptime.go) reports the last stop, also if a longer one is unacknowledged. That stop is within the grace, so the ledger pays the whole
silence. `earlier_uptimes` show when the first stop ended, but only ever add pay. The gain is below one grace.

**Test.** test/reproductions/core/second-restart-hides-first-stop.sh.

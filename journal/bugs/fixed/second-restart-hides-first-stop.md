# A second restart during a ledger outage gets a relay paid for its downtime before the outage

Status: fixed

**Found by** an independent test of the ledger and the commands.

**Promise.** A relay is paid only for time that it served, and a stop longer than the grace is unpaid from the missed keepalive.

**Symptom.** With a grace of 6 s, three relays stop for 9 s, from 4.5 s before a ledger outage. They have an `unpaid_ms` of 2,400 to 3,500. If they restart once more before the
outage ends, it is 0, and they earn that much more. Commit a889453 shows 0 too, but paid 2 to 5 s less in one run.

**Cause** (read). `newUptimeTracker` (internal/view/uptime.go) reports the last stop, also if a longer one is unacknowledged. That stop is within the grace, so the ledger pays the whole
silence. `earlier_uptimes` show when the first stop ended, but only ever add pay. The gain is below one grace.

**Fix.** A keepalive also has the length of the stop before its first earlier uptime, so it describes every unacknowledged stop. Under rules 3 the ledger judges each
as it did the last. A short pause after a longer one was not recorded at all, and now is. No attempt failed.

**Cost.** One field in a keepalive and in the `heartbeat` file. Only the last 17 stops count.

**Test.** `TestSecondRestartInALedgerOutageHidesNoEarlierStop` and `TestUnpaidTimeMatchesTheTrueDowntime` in internal/ledger/state, and the two tests of `uptimeTracker` in internal/view.

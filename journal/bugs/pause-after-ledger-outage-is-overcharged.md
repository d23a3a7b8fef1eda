# A pause that follows a ledger outage costs more than its length

Status: open

Known issue (Honest relays): A relay that stops just after a restart of all ledger nodes can be unpaid for slightly longer than it was down: 9 s for 8.83 s in one run.

**Found by** `TestShortRunKeepsEveryPromise`, in one of four runs of its seed under the new pay rule in CI.

**Symptom.** All ledger nodes were killed from 19.57 to 21.23 s. Relay 1 was paused from 21.95 to 30.77 s, and was unpaid for 9 s. P8 allows only the pay for its downtime.

**Cause, inferred from those times.** The relay had not reconnected when it was paused. Its last sighting then precedes the outage, so the time in which it ran
after the outage is unpaid too. The record's sightings were not examined.

**Not tried.** No fix.

**Test.** That test fails intermittently on it, and is unchanged. There is no deterministic expected failure yet.

# A publisher dates service too early while the ledger's first seal is delayed

Status: fixed

**Found by** a tester of the ledger, on real processes.

**Symptom.** A publisher restarted in a ledger outage of 135 s, and one node returned with a clock that had stood still. A relay was paid for 28 s of a stop of 90 s.
With right clocks, a report tick that met the catch-up paid 40 s of that stop, in one of five runs.

**Cause and fix.** Those of [catch-up-misdates-batches](catch-up-misdates-batches.md): `saveService` dates periods by the same clock.

**Tests.** The same.

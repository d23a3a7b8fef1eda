# A publisher whose clock is only partly corrected reports service for a relay that was down

Status: fixed

**Found by** the history checker's `sightings`, with seed 920103 at 3dae6462.

**Symptom.** A publisher started with its clock an hour ahead. Relay 5 served it from 434.9 to 437.9 s, and was down from 438.0 to 455.8 s. The publisher reported that period, and again as 446.9 to 449.9 s. That breaks P6.

**Cause.** `observeRound` in internal/ledger/view sets the clock back only as far as a query proves, but then calls it synchronized. The query had waited through an outage of 11.6 s, so the clock stayed that far ahead for 1.3 s.
`saveService` dates each relay's latest period anew at every tick, and keeps the union.

**Fix.** The clock stays unsynchronized while the lag after the correction exceeds a round and `MaxUpdateDelay`, also if the query proved nothing. The publisher uses its relays' time until
the next query has corrected the rest. No rule changes.

**Cost.** A view whose every update is later than that limit is now never synchronized, where it was after each query. An auditor starts only with a synchronized clock.

**Test.** `TestQueryThatSpansALedgerOutageLeavesNoWrongClockSynchronized` in internal/ledger/view fails without the fix.

# A publisher dates a stopped relay's last service again while the ledger's time runs ahead

Status: open

Known issue (Ledger and access): While a majority of the ledger's clocks is ahead, a relay that stops just before a ledger outage can be paid for a little of it: one slot in the run that found it.

**Found by** the history checker's `served_time`, with seed 920304 at a050a4fd.

**Symptom.** Relay 14 was killed for good at 66.13 s, and an outage began with the slot at 66.44 s. The publisher's first reports omitted that relay. At 75.7 s it reported that slot for it, and the ledger paid it. That breaks P6, within the bound of the check `sightings`.

**Cause.** `TakeService` returns each relay's latest period at every tick, also after it has ended. `saveService` dates it by the network time of that tick, and keeps the union.
Around steps of its nodes' clocks the ledger's time ran a tenth fast, and was 0.55 s ahead at 75.5 s. The error can grow at that rate until the relay leaves the route.

**Proposed fix.** Return only the part of a period that has not been taken. That changes no rule, but a date from a wrong clock would then never be followed by the right one.

**Test.** `TestServiceOfADisconnectedRelayIsTakenOnce` in internal/stream/publishercore shows the repetition, and not the pay.

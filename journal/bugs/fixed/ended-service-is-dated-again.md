# A publisher dates a stopped relay's last service again while the ledger's time runs ahead

Status: fixed

**Found by** the history checker's `served_time`, with seed 920304 at a050a4fd.

**Symptom.** Relay 14 was killed for good at 66.13 s, and an outage began with the slot at 66.44 s. The publisher's first reports omitted that relay. At 75.7 s it reported that slot for it, and the ledger paid it. That breaks P6, within the bound of the check `sightings`.

**Cause.** `TakeService` returns each relay's latest period at every tick, also after it has ended. `saveService` dates it by the network time of that tick, and keeps the union.
Around steps of its nodes' clocks the ledger's time ran a tenth fast, and was 0.55 s ahead at 75.5 s. The error can grow at that rate until the relay leaves the route.

**Fix.** The publisher remembers the end of each relay's last dated period, and skips a period that has not grown. No rule changes.

**Cost.** A date from a wrong clock is no longer followed by the right one. So the publisher [dates nothing until its time is confirmed](uncorroborated-clock-misdates-service.md).

**Wrong guesses.** Returning only the part that has not been taken would leave a hole at each forward correction of the clock (reasoned). Skipping unchanged periods in the core worked, but
five tests of the driver observe the service through `TakeService`, and raced with the ticks.

**Test.** `TestEndedServiceIsDatedOnce` in publisher. It replaces the core's expected failure, which showed the repetition but not the dating.

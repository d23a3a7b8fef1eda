# A publisher with one relay and a wrong clock misdates that relay's service

Status: fixed

**Found by** reading the code for [the partial correction](partial-clock-correction-misdates-service.md).

**Cause.** A run starts once the view is connected, which is some rounds before its clock is synchronized. `getNetworkTime` in publisher then needs two clocks that agree. Without them it returns the host's clock,
limited to 30 s after the ledger's last time only while the view is connected. `saveService` dates the periods by that, and never removes one.

**Fix.** `saveService` leaves the periods in the streams, on the monotonic clock, until the ledger's clock or two that agree give the time. No rule changes.

**Cost.** A publisher that exits before that stores none of them. That needs a start just before or in a ledger outage, a single reachable relay, and over a minute between the two clocks.

**Test.** `TestPublisherWithOneRelayAndAFastClockDatesNoServiceAhead` in publisher.

# A publisher with one relay and a wrong clock misdates that relay's service

Status: open

Known issue (Ledger and access): Until the ledger has corrected its clock, a publisher that reaches only one relay dates that relay's service by its host's clock if the two differ by over a minute. The relay can lose pay for a ledger outage, or be paid for a part of one in which it was down.

**Found by** reading the code for [the partial correction](fixed/partial-clock-correction-misdates-service.md).

**Cause.** A run starts once the view is connected, which is some rounds before its clock is synchronized. `getNetworkTime` in publisher then needs two clocks that agree. Without them it returns the host's clock,
limited to 30 s after the ledger's last time only while the view is connected. `saveService` dates the periods by that, and never removes one.

**Proposed fix.** Keep the periods on the monotonic clock, in a bounded list, until two clocks agree. That changes no rule. It is not built, because a publisher that exits first would store none of them, which costs the pay of a relay whose own clock is the wrong one.

**Test.** `TestPublisherWithOneRelayAndAFastClockDatesNoServiceAhead` in publisher.

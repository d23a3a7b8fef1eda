# A heartbeat on an outdated route lets relays prove a wrong end

Status: fixed

**Found by** an independent test of the fix for [missed-shrink-proves-wrong-end](missed-shrink-proves-wrong-end.md).

**Promise.** A confirmed message reaches a subscriber, or lies in a reported gap.

**Symptom.** A stream goes from 5 to 3 relays, because two enter maintenance and have no substitute. Those two, a third relay and the publisher are cut off from the
ledger. The other two relays see the new route, get a heartbeat, and are then partitioned from the rest. The publisher confirms a line with its three relays, and the
stream closes. A subscriber that reaches only the two ends without that line and without a gap. It reports a possible gap if the partition precedes the heartbeat.

A fall of `relay_count` from 7 to 5 does the same, to Go and browser subscribers. The second release has the bug too.

**Cause.** `appendFrameLocked` (internal/relay/stream.go) set `maxRelayCount` to the size of the relay's own route at each heartbeat. The publisher may still confirm on an
earlier and larger route, and a heartbeat did not say which route it uses. The last answer then had too low a `max_relay_count`, and did not set `head_uncertain`.
The publisher knows of the later route from the two relays, but that restricts only their own acknowledgements, so that one liar cannot stop a stream.

**Fix.** Each heartbeat and `RunEnd` states the size of the largest route on which the publisher may still confirm, in the first byte of its unused key ID. The relay lowers its count
no further than that, and not at all for a publisher that states none. A `RunEnd` states it too, because the publisher's next process may start from the same cached route.

**Rejected on paper.** Lowering the count only at a `RunEnd` would give a possible gap at every closure during a run that spans a fall, and would miss that restart.
A route version in the frame would need more bits, and a relay that has skipped that version does not know its size.

**Cost.** No bytes. With a publisher of the second release, a closure after a large fall of the count gives a possible gap.

**Not covered** (read). A standby whose own route is outdated, and relays that miss both a rise and the later fall of the count. Each run was confirmed on a route that the
answering relays did not expect, as in [lasting-partition-hides-second-run](lasting-partition-hides-second-run.md). The opposite fault is [relay-count-change-gives-needless-gap](relay-count-change-gives-needless-gap.md).

**Test.** `TestMaxRelayCountFallsOnlyToThePublishersCount` and `TestStatementsHaveTheLargestRouteThatMayStillConfirm`. The finder's script on real processes now gets the possible gap.

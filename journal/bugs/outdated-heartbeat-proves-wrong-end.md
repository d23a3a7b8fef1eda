# A heartbeat on an outdated route lets relays prove a wrong end

Status: open

**Found by** an independent test of the fix for [missed-shrink-proves-wrong-end](missed-shrink-proves-wrong-end.md).

**Promise.** A confirmed message reaches a subscriber, or lies in a reported gap.

**Symptom.** A stream goes from 5 to 3 relays, because two enter maintenance and have no substitute. Those two, a third relay and the publisher are cut off from the
ledger. The other two relays see the new route, get a heartbeat, and are then partitioned from the rest. The publisher confirms a line with its three relays, and the
stream closes. A subscriber that reaches only the two ends without that line and without a gap. It reports a possible gap if the partition precedes the heartbeat.

A fall of `relay_count` from 7 to 5 does the same, to Go and browser subscribers. The second release has the bug too.

**Cause.** `appendFrameLocked` (internal/relay/stream.go) sets `maxRelayCount` to the size of the relay's own route at each heartbeat. The publisher may still confirm on an
earlier and larger route, and a heartbeat does not say which route it uses. The last answer then has too low a `max_relay_count`, and does not set `head_uncertain`.
The publisher knows of the later route from the two relays, but that restricts only their own acknowledgements, so that one liar cannot stop a stream.

**Options, not tried.** The publisher could state its route version, and the relay lower the count only if that is its own. Or only the end of a run could lower the count.
A closure during a run that spans such a fall would then give a possible gap without any fault.

By reading, relays that miss both a rise and the later fall of the count have the same fault. The opposite one also occurs: once the publisher has exited, a closure after a change
from 7 to 5, 7 to 3 or 3 to 7 relays gave a possible gap without any fault, because no later heartbeat vouches for the new route.

**Test.** test/reproductions/clients/outdated-heartbeat-proves-wrong-end.sh.

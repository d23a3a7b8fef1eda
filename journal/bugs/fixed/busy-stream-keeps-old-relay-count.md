# A busy stream that closes after a fall of its relay count gives a needless possible gap

Status: fixed

**Found by** an independent test of the clients, on real processes.

**Promise.** A closure with every relay healthy reports no gap.

**Symptom.** `relay_count` falls from 7 to 5, or from 5 to 3, while the publisher sends 10 messages a second. The stream closes later, under the same run. Go and browser subscribers
get every message, and then a possible gap. There is none if the publisher has paused for a heartbeat or closed since the fall, or with the second release.

**Cause.** It came with the proof of a stream's end. A relay lowers `max_relay_count` only at a heartbeat or a `RunEnd`, and each batch postpones the heartbeat. `activateRoute` (internal/publishercore/route_change.go)
sent one only to the relays that have joined.

**Fix.** The publisher sends every relay a heartbeat when it activates a smaller route, and one to a relay that states a smaller route than before. The first alone would miss a relay whose view is behind the publisher's.

**Cost.** Up to two heartbeats for each relay and each fall of the count. A heartbeat follows the last batch, so a link that never catches up gets none.

**Test.** `TestBusyStreamSendsAHeartbeatWhenEitherSideLearnsOfASmallerRoute`. The finder's script on real processes now passes.

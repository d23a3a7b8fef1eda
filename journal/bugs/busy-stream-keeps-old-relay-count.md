# A busy stream that closes after a fall of its relay count gives a needless possible gap

Status: open

**Found by** an independent test of the clients, on real processes.

**Promise.** A closure with every relay healthy reports no gap.

**Symptom.** `relay_count` falls from 7 to 5, or from 5 to 3, while the publisher sends 10 messages a second. The stream closes later, under the same run. Go and browser subscribers
get every message, and then a possible gap. There is none if the publisher has paused for a heartbeat or closed since the fall, or with the second release.

**Cause.** A relay lowers `max_relay_count` only at a heartbeat or a `RunEnd`, and each batch postpones the heartbeat. `activateRoute` (internal/publishercore/route_change.go)
sends one only to the relays that have joined.

**Not tried.** The publisher could send every relay a heartbeat when it activates a smaller route.

**Test.** test/reproductions/clients/busy-stream-keeps-old-relay-count.sh.

# One relay with a slow downlink slows the publisher through a peer

Status: fixed

**Found by.** An independent test of the clients.

**Promise.** `Publish` slows for a subscriber that lags, or for a slow majority of the relays (docs/publisher.md, Confirmation).

**Symptom.** One of five relays receives 700 kB/s, and the publisher offers 3.2 MB/s, four times the declared rate. No subscriber is connected. After
about 17 s `Publish` falls to the declared rate for a few seconds, and again about 50 s later. It never does if the slow relay cannot reach its peers.

**Cause.** Since [shared-uplink-burns-relay-pay](shared-uplink-burns-relay-pay.md) a relay with a late publisher link follows a peer, from its own
head. `sendLiveChunk` (internal/relay/feed.go) exempts only pages from backpressure, so the peer treats that feed as a lagging subscriber. That fix had
rejected slowing the publisher for a minority.

**Fix.** A peer's feed causes no backpressure.

**Cost.** A relay that follows a peer and cannot keep up falls behind, as one with a slow publisher link does. Its subscribers then need a backup.

**Test.** `TestSlowPeerCausesNoBackpressure` in internal/relay.

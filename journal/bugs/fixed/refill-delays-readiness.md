# One stream whose publisher has crashed keeps a restarted relay unready for minutes

Status: fixed

**Found by** a tester of the clients, on real processes. It is a regression of [refill-copies-outdated-peer](refill-copies-outdated-peer.md).

**Symptom.** `/readyz` was 503 for 25 s with five relays, and for over 6 minutes with twelve. The relay also kept a connection for each refilled stream.

**Cause.** A frame from a peer made the stream keep that peer's feed open for the next run. The refill waited for all feeds to end, so each further request waited for the backoff.

**Fix.** Only a stream that has had a subscriber keeps such feeds. The [refill](partitioned-refill-restores-replaced-value.md) records each peer's outcome, and asks the next once the last has answered, or after a second.

**Tests.** `TestRefillAsksEveryPeerAndThenHoldsNoConnection` in internal/stream/relay, and the script of this name in test/reproductions/clients.

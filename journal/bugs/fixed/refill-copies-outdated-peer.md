# A rolling restart replaces confirmed last values with those of an outdated relay

Status: fixed

**Found by.** A tester of the publisher's fixes, with real processes.

**Effect.** A publisher confirmed values at three of five relays, and stopped. After those three had restarted one by one, 11 of 30 streams had lost the value.
After a clean stop `--latest` gave a gap. After a crash the next publisher inherited the replaced value, and nobody got a gap.

**Cause.** An empty relay copied the first peer that had any frame, and asked no other.

**Fix.** It asks each peer in turn, until it has the end of the ledger's last run, a publisher, or a peer with one. Without a subscriber it takes one peer's later frame
even across a gap, which it then fills. `/readyz` waits for all of that.

**Cost.** A stream whose last publisher has crashed takes one request for each peer instead of one in all, so a relay refills 64 such streams a second with five relays (computed).
A silent peer delays readiness by up to 5 s. A publisher that starts within a refill can still take that relay for a witness.

**Test.** `TestRefillContinuesAfterAnOutdatedPeer` in internal/stream/relay, and `clients/refill-copies-outdated-peer` in test/reproductions.

# A rolling restart loses the last values of half of 1,000 stopped streams

Status: fixed

**Found by.** A tester of the clients, with real processes.

**Effect.** With restarts 15 s after each `/readyz`, about 500 of 1,000 streams kept their value.

**Cause.** An empty relay made 8 attempts a second over all streams, and was ready at once.

**Fix.** Empty streams have their own limit of 256 attempts a second, and 32 concurrent fetches. `/readyz` fails after a start until each stream that has had a run is refilled, or has asked three peers.

**Cost.** A restarted relay is ready 1 to 2 s later, and about 10 s later if no peer has one of its streams. A load balancer that checks `/readyz` withholds traffic for that time.

**Wrong guess.** Readiness alone would have kept that relay behind its load balancer for over 2 minutes.

**Test.** `TestRelayIsReadyOnceEachStreamHasItsLastValuesOrHasAskedInVain` in internal/stream/relay.

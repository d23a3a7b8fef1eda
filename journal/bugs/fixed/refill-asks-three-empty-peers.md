# With seven relays, a rolling restart loses confirmed last values

Status: fixed

**Found by** a tester of the clients, on real processes.

**Symptom.** The values of 500 streams were on four of seven relays. After those had restarted one by one, three streams had lost theirs, with a gap.

**Cause.** An empty relay stopped after three dials, even if all three peers were empty.

**Fix.** [The rule that ends a refill](partitioned-refill-restores-replaced-value.md). Only a stream that the ledger shows without a run still stops at three.

**Cost.** While the ledger is down, a stream that has never had a publisher takes one request for each peer.

**Tests.** `TestRefillAsksEveryPeerAndThenHoldsNoConnection` in internal/stream/relay, and the script of this name in test/reproductions/clients.

# A move during a burst reports a gap although every relay is healthy

Status: fixed

**Found by** an independent test of the publishers and subscribers.

**Promise.** A subscriber that keeps up has no gap while one reachable relay is honest. A move causes no gap while half of the previous relays
answer the publisher.

**Symptom.** A publisher with an uplink of 4 Mbit/s reads a burst of 4 MB, and one of five relays starts maintenance. The publisher warns that
too few relays have answered, and then that no majority has, with 5 of 5 attached. Every subscriber reports a possible gap, so `subscribe`
exits with 1. No message is lost. The second release reports no gap.

**Cause.** The `Attach` that asks for a relay's run waits behind up to 1 MiB of batches on each connection. `advanceRouteChange` starts an uncertain
run after 5 s without the answers, even while those relays keep acknowledging batches.

**Fix.** The 5 s restart whenever a majority of the previous route confirms a message.

**Cost.** None.

**Test.** `TestMoveHasNoGapWhileTheRequestForProofsWaitsBehindABurst` in internal/publishercore.

# Closing one stream that still had input ended a gateway with a durable source

Status: fixed

Found by a tester of the clients. At a round trip of 50 ms, the first closure ended the gateway with 1.

**Cause.** Every failed confirmation stopped the gateway, also that of a stream which no successor could publish either.

**Fix.** Once the ledger agrees that the stream is closed, such a message is reported as uncertain, and terminated.

**Cost.** None.

**Test.** `TestInputHistory/ClosedStream`.

# A briefly full disk ended the replay until a restart

Status: fixed

Found by a tester who used the product as a customer would. 45 s after the disk was freed, about 120 of 3,100 messages were stored, with `/readyz` at
200.

**Cause.** nats-server refuses every write to a stream after one write error, and the gateway retried for ever.

**Fix.** Such an error of the embedded server ends the gateway with 1. With another server the gateway is not ready, and retries up to every 10 s.

**Cost.** It needs a supervisor. The error is recognized by the server's log message.

**Test.** `TestStoreErrorOfEmbeddedServerStopsGateway`, which has that message; a full disk needs root.

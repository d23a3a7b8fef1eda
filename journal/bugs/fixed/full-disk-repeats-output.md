# With a full disk a subscribing gateway repeated its output without end

Status: fixed

Found by a tester of the gateway. An MQTT client got 2,700 deliveries of 300 messages, with `/readyz` at 200.

**Cause.** A failure to save the cursors ended the session, and the next resumed from the file.

**Fix.** Sessions resume from the last acknowledged checkpoint in memory. A failed save only clears readiness.

**Cost.** A restart during that time repeats everything since the last save.

**Test.** `TestOutputHistory/UnwritableCursors`.

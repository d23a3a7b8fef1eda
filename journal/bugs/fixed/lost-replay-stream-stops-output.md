# The NATS output stopped for good if the replay stream was gone

Status: fixed

Found by a tester of the gateway. After the server returned with an empty disk, no event was sent again, with `/readyz` at 200.

**Cause.** Only the start created the stream.

**Fix.** Each session creates it, and [refills it](power-loss-leaves-hole-in-replay.md). The gateway is not ready from a session's failure until the
next checkpoint.

**Cost.** Core NATS clients get what relays retain again.

**Test.** `TestOutputHistory/EmptyServerDisk`.

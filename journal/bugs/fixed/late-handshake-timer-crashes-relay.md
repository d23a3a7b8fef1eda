# A handshake's timer crashed an overloaded relay

Status: fixed

**Found by** `honest-outages` and `honest-partitions` at a load average of up to 540: 18 relays exited with a nil pointer dereference in `memoryTransport.Close`.

**Cause.** A handshake that has waited in the overload queue gets a timer of 10 s that closes its socket. Another goroutine stops the timer when the handshake ends.
On a starved host the timer can still run after the event loop has taken the socket and cleared the transport's `Conn`.

**Fix.** The transport's `Close` reads an atomic pointer, and does nothing once the event loop owns the socket. Keeping `Conn` would hold a closed socket's memory for each connection.

**Test.** `TestTransportClosesItsSocketOnlyUntilItIsDetached` in internal/stream/relay/eventloop. With the fix each scenario ran once without a crash, but at a lower load.

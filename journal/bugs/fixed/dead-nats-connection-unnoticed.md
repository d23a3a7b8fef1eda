# A dead connection to the NATS server stopped a gateway for six minutes

Status: fixed

Found by a tester who used the product as a customer would. With the connection's packets dropped, the source resumed after 360 s, with `/readyz` at
200.

**Cause.** nats.go pings every 2 minutes by default.

**Fix.** The gateway pings every 3 s, and replaces the connection after three unanswered pings or a write of 10 s. It resumed after 13 s.

**Cost.** A server that pauses for over 12 s causes a reconnection, and so repeats or a notice.

**Test.** `TestInputHistory/DeadConnection`.

# With a timeout under 26 s, a client that loses large datagrams never uses TLS

Status: fixed

**Found by.** A tester of deployments in the field.

**Symptom.** On a path that drops UDP packets above 1,168 bytes, a gateway with `--timeout 20s` got no message in 90 s.

**Cause.** Each attempt waited 26 s for a datagram anew, and one that its caller abandoned recorded nothing.

**Fix.** The overdue time of abandoned requests shortens the next wait, until any request is answered. If only the answer is lost, [the issuer shows
that](lost-answers-delay-tls.md), and the join took 4 s.

**Cost.** A client whose every request an overloaded issuer leaves unanswered tries TLS after 26 s in all, whatever its timeout.

**Test.** `TestCallerWithAShortTimeoutReachesTLS` in internal/stream/issuerclient.

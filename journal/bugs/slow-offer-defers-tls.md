# One slow offer keeps a client from TLS while its datagrams are lost

Status: open

Known issue (Stalls and wrong reports): After an issuer has answered a datagram over a second late, a Go client whose path loses datagrams can take over 90 s to join, although TLS would work.

**Found by.** The history checker's probe `joins`, with seed 910402 and `--probe-duration 100s`; see [fault-check-fast-paths](../fault-check-fast-paths.md).

**Symptom.** The issuer paused for up to 3 s under 1,000 simultaneous joins. Of the clients that lost 30% of their datagrams, or all above 600 bytes, 10 of 2,752 had no ticket after 90 s.
Since a prompt offer ends the deferral, it is 3 of 2,718. With UDP wholly blocked, the slowest join took about 5 s.

**Cause.** A client takes a slow offer as a sign of a [saturated link](../../docs/admission.md#overload), and starts no TLS for a minute. It cannot tell that from a paused issuer.
Its backoff after timeouts then adds up to as long again.

**Test.** `TestTLSFollowsASlowOfferWhoseDatagramsAreLost` in internal/stream/issuerclient, an expected failure. The probe still fails in such runs.

# One slow offer keeps a client from TLS while its datagrams are lost

Status: fixed

**Found by.** The history checker's probe `joins`, with seed 910402 and `--probe-duration 100s`; see [fault-check-fast-paths](../../fault-check-fast-paths.md).

**Symptom.** The issuer paused for up to 3 s under 1,000 simultaneous joins. Of the clients that lost 30% of their datagrams, or all above 600 bytes, 10 of 2,752 had no ticket after 90 s.
Since a prompt offer ends the deferral, it is 3 of 2,718. With UDP wholly blocked, the slowest join took about 5 s.

**Cause.** A client takes a slow offer as a sign of a [saturated link](../../../docs/admission.md#overload), and starts no TLS for a minute. It cannot tell that from a paused issuer.
Its backoff after timeouts then adds up to as long again.

**Fix.** TLS always follows an exchange that had an offer and then timed out. A slow offer now only keeps TLS from running beside an unanswered hello, and the limit of 15 timeouts is gone.

**A second cause.** The probe still failed for 3 of 2,740 such clients. An exchange and a handshake extended one shared timeout, and each reset it at its end. So the handshake that a late offer
had cancelled ended the attempt after 5 s, and that attempt's lingering exchange ended the next one, and so on, each before its TLS. An exchange now extends only its own attempt.
The same run showed that a part whose type was damaged could pass for a refusal of 3 minutes, so a refusal must now have its exact length.

**Tests.** `TestTLSFollowsASlowOfferWhoseDatagramsAreLost` and `TestCancelledHandshakeLeavesTheTimeoutOfAnExchange` in internal/stream/issuerclient.

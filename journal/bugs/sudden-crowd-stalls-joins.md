# A crowd that arrives at once stalls joins for minutes

Status: open

Known issue (Stalls and wrong reports): A crowd whose first packets saturate an issuer's link stalls joins and renewals until the clients have backed off: for 180 s when 200,000 devices arrived at once at a host that takes 50,000 packets a second. Within 60 s, the same crowd does not.

**Found by** the first run with separate devices on real machines; see [overload-gate](../overload-gate.md#a-crowd-that-saturates-the-link).

**Cause.** Each device sends five SYNs in its 5 s, and a link that queues more than that delivers only attempts that have ended. Each of those draws a SYN-ACK and a reset. The
backoff needs about 100 s to thin them out, and the queue then has to drain. A client with ten issuers tries each once before it backs off at all, which is not measured.

The issuers' calls to one another share that link. In the run on 160 machines two of them both acted as the counter for 52 s.

**Tried.** A backoff, without which the stall never ends; longer timeouts, which gain nothing; 7 packets for a join in place of 17.

**Not tried.** One sealed datagram for a request. It needs no handshake and no refusal, and nothing retransmits it, so the link would carry about seven times the attempts. Browsers cannot send one.

**Test.** `TestCrowdThatSaturatesTheIssuersLinkJoins` requires that all join, and expects to miss 90% of the link's rate.

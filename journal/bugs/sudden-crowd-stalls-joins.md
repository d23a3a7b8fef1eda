# A crowd that arrives at once over TLS stalls joins for minutes

Status: open

Known issue (Stalls and wrong reports): A crowd of pages, watchlists or clients without UDP whose first packets saturate an issuer's link stalls joins and renewals for minutes, until the clients have backed off. A crowd that joins by datagram only slows down.

**Found by** the first run with separate devices on real machines; see [overload-gate](../overload-gate.md#a-crowd-that-saturates-the-link).

**Cause.** A link that queues more than a client's 5 s delivers only attempts that have ended, and each of those draws SYN-ACKs and resets. A client with ten issuers tries each once
before it backs off at all. A page cannot limit its SYNs.

**Tried.** A backoff; longer timeouts, which gain nothing; 7 packets for a join in place of 17; one SYN after a timeout; and [datagrams](../join-datagrams.md), which end the stall for single joins of the Go client.
One attempt that neither side ever abandons [helps behind a short queue only](../join-retries.md#a-crowd-over-tls), and gives up the failover between issuers.

**Test.** `TestCrowdThatSaturatesTheIssuersLinkJoins` requires that all join, and expects to miss 90% of the link's rate. `bench-join --only-tls` behind `limit-link` shows it with real packets.

# Another relay's maintenance burns all pay of a relay that has no WebSocket URL

Status: fixed

**Found by** an independent test of the clients and issuers.

**Promise.** A relay that delivers at least 99% suffers no consequence (docs/audit.md). A WebSocket URL is optional, and a relay without one owes nothing to a browser.

**Symptom.** One of a stream's five relays has no WebSocket URL, and 100 billed accounts subscribe over WebSocket. Another relay starts maintenance, and no relay can take its
position. Receipts then withhold 19,790 and 19,800 of the first relay's 20,000 an epoch in two runs, and nothing without the maintenance. The second release has it too.

**Cause** (read). `lease.hasTransport` (internal/issuer/audience.go) accepts a vacant position, so its subscribers keep their slots. Their primary is then the next relay in the slot's
order, with or without a URL. Both subscribers count each dial of a missing URL as that relay's outage, and `checkReceiptLocked` accepts the receipts.

**Fix.** `lease.findPrimary` names no primary that the subscriber's transport cannot reach. A renewal then moves the subscriber, and the issuer refuses a receipt against a relay
that had no URL in that epoch. That also covers a stream none of whose relays has a URL. A relay that withdraws its URL still answers for that epoch.

**Cost.** The renewal of such a subscriber is refused while every relay with a URL is full. It reads on with its reserve ticket.

**Test.** `TestBrowserOfAVacantPositionGetsAPrimaryWithAWebSocketURL` and `TestBrowsersReceiptNeedsARelayThatHadAWebSocketURL` in internal/issuer.

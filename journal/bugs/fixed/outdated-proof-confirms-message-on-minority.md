# After a move, a relay's outdated proof confirms a message that only one relay has

Status: fixed

**Found by** an independent test of the fix for [takeover-confirms-message-on-minority](takeover-confirms-message-on-minority.md).

**Promise.** `publish` exits with 0 only when a majority of the stream's relays has acknowledged every line (docs/publisher.md, Confirmation).

**Symptom.** A publisher reaches two of five relays during a move, then none, and accepts a line. A standby runs and closes. The publisher
reaches the added relay, and later all. It exits with 0, but four of the five relays lack the line. Subscribers do not receive it.

**Cause.** `advanceRouteChange` (internal/publishercore/route_change.go) does not call `markTakeover` for a relay that has shown a proof, however
long ago. Those two relays followed the standby since, and learned of the publisher's next run from the added relay, so their heads cover the line.

**Fix.** Relays state what another run has hidden; see [move-during-cut-fails-flush](move-during-cut-fails-flush.md). For relays of the second release, a
proof no longer exempts from `markTakeover`.

**Cost.** Such a relay confirms none of the waiting messages if it learns of the next run from a peer.

**Test.** `TestRelayThatFollowedAStandbyAfterItsProofConfirmsNoEarlierMessage` in internal/publishercore.

# A publisher never confirms again after a partition, although all relays have acknowledged

Status: fixed

Found by an independent test of the clients.

**Promise:** a message is confirmed once a majority of the stream's relays has acknowledged it, and a publisher redials and resends
within its buffer (docs/publisher.md, Confirmation).

**How it showed:** a publisher sends 0.7 MB/s, and is cut off from three of five relays for 50 s. Those restart after 25 s, and follow
their peers. After the partition every subscriber has all 4,501 lines, and the 45 MB fit the buffer. Yet `publish` waits for its
timeout and exits with 5: `5 of 5 relays have acknowledged sequence N, and 3 must`. 3 of 3 runs. Without the restarts it exits with 0.

**Cause:** a restarted relay gets only what its peers retain, so its log starts with a gap that ends above the last confirmed message.
When `Trim` evicts a later segment, `EvictThrough` (internal/relay/streamlog/history.go) moves that gap to `evictedGapEnd`. The
publisher's resend is then a `Duplicate`, and the relay reports the same `gap_end` for ever. `updateConfirmation`
(internal/publishercore/confirmation.go) does not count a relay whose `gapEnd` is above `confirmed`, so `confirmed` never moves.
`CheckConfirmation` does not call that final, so `Flush` blocks, and `Publish` stays at the rate for a slow majority until the buffer
overflows.

**Fix:** The relay notes which range a publisher has sent again without an omission. Once that range passes the end of an
evicted gap, `gap_end` falls to its start. The batches are acknowledged and evicted, as those around them were.

**Cost:** None.

**Test:** `TestResendClosesAGapThatIsAlreadyEvicted` in internal/relay.

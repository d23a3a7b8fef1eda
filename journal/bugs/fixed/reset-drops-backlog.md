# One TCP reset costs a slow reader its backlog

Status: fixed

**Found by** an independent test of the clients.

**Promise.** The relay keeps a slow reader's backlog (docs/subscriber.md), which outlasts its connection for as long as a reconnection may take (docs/protocol.md).

**Symptom.** A subscriber reads a burst of 60 MB at 20 kB/s, and its connection is reset once. Every relay stays reachable. It gets about 2,800 of 6,000
confirmed lines, and a gap. Without the reset it gets all. The second release loses lines too.

**Cause** (read, not traced). `handleLinkEvent` (subscriber/link.go) blocks while the queue is full, so the link reports its end only after the batches that had
already arrived. The relay keeps the cursor only for `getReconnectTime` (internal/relay/retention.go), which assumes a subscriber that reads its socket.
The fix for [backlog-lost-with-connection](backlog-lost-with-connection.md) therefore misses this reader.

This and many earlier losses of a backlog share a cause. A relay took a cursor for what the subscriber still needs, but a cursor shows only what was written
to one connection. Each way to lose, close or discard that connection let the relay evict the backlog, although it had the memory.

**Fix.** For the retention time after a subscriber was behind, the relay evicts that stream's batches only when it needs the memory (`recordBacklogLocked` in
internal/relay/retention.go). A blocked socket, a feed that ends below the head, an expired ticket and a new publisher key show that. The batches that it would have
evicted are *reclaimable*: they have the limit of unread batches, but count as free memory for all others. So no batch is evicted sooner than before, and older
subscribers and pages gain too.

**Rejected** (by reading). Keeping the cursor for the retention time lets a subscriber that has left take the memory of those that stay. Polling the socket in a paused
subscriber fixes only this case. Making every stream's old batches reclaimable leaves a slow reader's stream no more than any other busy one.

**Cost.** A relay uses more of `history_mib`, and can exceed it by what arrives in the 250 ms until a stream's next check. A reader that is always slower than
the stream resumes at the oldest batch, and so gets more and shorter gaps. A backlog without a feed is still lost when other streams need the memory.

**Tests.** `TestBacklogOutlastsTheReconnectTimeInFreeMemory` and `TestBatchesBelowTheCursorOfABlockedReaderAreRetained` in internal/relay.
`TestBacklogOfADepartedReaderIsEvicted` required an eviction that nothing needed. It now requires that the backlog stops counting at the same time, that another
stream gets the memory, and that the backlog is then evicted. `TestBacklogOutlastsItsReadersConnection` leaves reclaimable batches out of its last bound.

**Changed test.** `TestBackupRetainsARecentBurstThatNobodyHasRequested` failed once under load. It required the eviction of a burst that its reader had fetched, which now stays
reclaimable if that reader was slow. It now bounds the bytes that are not reclaimable, and `TestBackupEvictsAnOldBurstThatNobodyHasRequested` requires the eviction without a reader.
An independent check found the pair less strict: it caught five of seven planted faults, and the old test all. Nothing required the eviction beside a reader that was never blocked.
`TestOldBurstIsEvictedBesideAReaderThatKeepsUp` now does. The three tests caught all of nine planted faults. Only the new one caught these five: a backlog is recorded for any
subscriber, for any live one, at the start of a feed, at a replayed batch, or at a live batch. The others were: every old batch is reclaimable, batches stay recent for the retention
time, `MaxBytes` is ignored, and a feed's cursor is never published. The change's author planted these. An independent check planted ten, of which they caught nine.
They miss a backlog that is recorded only at a replay of over 16 KiB, which keeps reclaimable batches for longer.

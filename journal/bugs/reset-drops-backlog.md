# One TCP reset costs a slow reader its backlog

Status: open

**Found by** an independent test of the clients.

**Promise.** The relay keeps a slow reader's backlog (docs/subscriber.md), which outlasts its connection for as long as a reconnection may take (docs/protocol.md).

**Symptom.** A subscriber reads a burst of 60 MB at 20 kB/s, and its connection is reset once. Every relay stays reachable. It gets about 2,800 of 6,000
confirmed lines, and a gap. Without the reset it gets all. The second release loses lines too.

**Cause** (read, not traced). `handleLinkEvent` (subscriber/link.go) blocks while the queue is full, so the link reports its end only after the batches that had
already arrived. The relay keeps the cursor only for `getReconnectTime` (internal/relay/retention.go), which assumes a subscriber that reads its socket.
The fix for [backlog-lost-with-connection](backlog-lost-with-connection.md) therefore misses this reader.

**Possible fixes** (read, neither tried). The relay could keep the cursor for the retention time. But a subscriber that leaves with unread data also resets its
connection, and `TestBacklogOfADepartedReaderIsEvicted` requires that this frees the history, so it would have to announce its departure. Or a paused Go
subscriber could poll its socket's state and reopen the feed at once. It must still deliver the batches that the old socket has received.

**Test.** test/reproductions/clients/reset-drops-backlog.sh.

# A slow reader loses its backlog when a key is replaced

Status: open

**Found by** an independent test of the clients.

**Promise.** The relay keeps a slow reader's backlog, and a subscription continues when a key is replaced (docs/subscriber.md, What to expect).

**Symptom.** A subscriber with a backlog of 40 MB reads a few kilobytes a second or less, and the publisher key or the service key is replaced. It
gets about 6,800 of 10,000 confirmed lines, and a gap. Without the replacement it gets all. The second release loses lines too.

**Cause.** `setRoute` (internal/subscribercore/relays.go) closes every link for new keys, and `Step` dials nothing while the queue is full. The
relay keeps a closed feed's cursor only for the time of a reconnection, which ends before the reader has freed 64 KiB of its queue.

**Test.** test/reproductions/clients/key-change-drops-backlog.sh.

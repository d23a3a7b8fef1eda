# A slow reader loses its backlog when a key is replaced

Status: fixed

**Found by** an independent test of the clients.

**Promise.** The relay keeps a slow reader's backlog, and a subscription continues when a key is replaced (docs/subscriber.md, What to expect).

**Symptom.** A subscriber with a backlog of 40 MB reads a few kilobytes a second or less, and the publisher key or the service key is replaced. It
gets about 6,800 of 10,000 confirmed lines, and a gap. Without the replacement it gets all. The second release loses lines too.

**Cause.** `setRoute` (internal/subscribercore/relays.go) closes every link for new keys, and `Step` dials nothing while the queue is full. The
relay keeps a closed feed's cursor only for the time of a reconnection, which ends before the reader has freed 64 KiB of its queue.

**Fix.** During a pause both subscribers reopen each closed feed at once, under the new keys, and read it when the pause ends.

**Cost.** None. Until the pause ends the status says that no relay accepts the subscription, as before. A dial that fails is not repeated during the pause, and
the feed of a relay that has left the route is not reopened. [A later fix](key-change-drops-batches-in-flight.md) keeps the feeds open at the first change.

**Test.** `TestKeyChangeDuringAPauseReopensTheFeed` in internal/subscribercore, whose vector the browser subscriber replays.

# A key change loses the backlog that a backup sends over a slow link

Status: fixed

**Found by** an independent test of the clients.

**Promise.** The relay keeps a slow reader's backlog, and a subscription continues when a key is replaced (docs/subscriber.md, What to expect).

**Symptom.** A subscriber cannot reach its primary, and receives a burst of 70 MB from a backup at 4 Mbit/s. The publisher key is replaced. It gets 4,200 to 4,600 of
7,000 confirmed lines, and a gap. Without the replacement, or with a reachable primary, it gets all. The second release loses lines too.

**Cause.** By reading: the subscription is not paused, so `setRoute` (internal/subscribercore/relays.go) closes every link and discards each relay's state. Unlike
[a reset](backup-reset-drops-backlog.md), that records no `detachedHead`. Nothing then asks that backup for a live feed from the head, and it evicts the backlog.

**Fix, cost and tests.** Those of [reset-drops-backlog](reset-drops-backlog.md). The backup retains the backlog without a feed, so a later feed or repair gets it.

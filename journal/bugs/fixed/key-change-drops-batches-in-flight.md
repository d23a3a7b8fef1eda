# A key change loses the batches in a slow reader's socket buffers

Status: fixed

**Found by** an independent test of the clients.

**Promise.** The relay keeps a slow reader's backlog, and a subscription continues when a key is replaced (docs/subscriber.md, What to expect).

**Symptom.** Relays have a `history_mib` of 24, a subscriber is 11 MB behind, and the publisher key is replaced. The subscriber loses confirmed lines, with a
gap. No process or link fails. Without the replacement it gets all. The second release loses lines too. A relay with the default size has as little free history when it carries many busy streams.

**Cause.** `setRoute` (internal/subscribercore/relays.go) closes every link for new keys, and so discards the megabytes in both socket buffers. The relay's cursor has
passed those batches. Below it the relay keeps only the size for repairs, at most an eighth of the free history (`getHistoryLimits` in internal/relay/retention.go), so
the feed that [key-change-drops-backlog](key-change-drops-backlog.md) reopens starts too late.

**Fix.** A paused subscription's feeds, and those of departed relays, outlast one change of keys, in both subscribers. Such a feed still verifies with the
earlier keys, so it supplies no run above the latest at the change, and its frames count as a replaced key's. Any other frame closes it without a fault.

**Cost.** The batches in flight are still dropped at a second change, at the first frame of a later run, or if the subscription is not paused, as on a slow link.

**Test.** `TestOutdatedFeedScenarios` in internal/subscribercore, whose vectors the browser subscriber replays.

# A slow reader loses its backlog when an added relay becomes its primary

Status: fixed

**Found by** an independent test of the clients.

**Promise.** The relay keeps a slow reader's backlog (docs/subscriber.md, What to expect).

**Symptom.** A subscriber reads a burst of 70 MB slowly, and the relay count rises from 3 to 8 while the publisher runs. Its new primary cannot fetch
from the former one, which the subscriber still reaches. It gets 3,355 to 4,207 of 7,000 confirmed lines, and a gap. Without the update it gets all.

**Cause** (read, not traced). The fix for [relay-count-change-drops-backlog](relay-count-change-drops-backlog.md) keeps the former primary's feed only until the
new one `hasFeed` (`maintainFeeds` in internal/subscribercore/feeds.go). An added relay acknowledges a start before its history while it asks its peers, and declares
the gap later. `maintainDeparted` waits for `isDelivering` for that reason. The repair that follows has no cursor, so the former primary evicts the backlog.

**Fix.** The former primary's feed stays until the new one has sent a signed frame or proof at its position, in both subscribers.

**Failed attempt.** Also requiring that the new primary has no fault kept a second feed beside every late one. `TestBacklogDrainsThroughBottleneck` then took
133 s, with a limit of 71 s.

**Cost.** None.

**Test.** The scenario `former_primary_outlasts_a_failed_fill` of both subscribers.

# A subscriber on a slow link discards its backlog while its primary is unreachable

Status: fixed

**Found by** an independent test of the clients.

**Promise.** The relay keeps a slow reader's backlog, and a backup takes over from a failed relay (docs/subscriber.md, What to expect).

**Symptom.** A subscriber cannot reach its primary, and receives a burst of 70 MB from a backup at 4 Mbit/s. It gets about half of 7,000 confirmed
lines, and a gap. With a reachable primary it gets all. The second release loses lines too.

**Cause.** The backup's feed is late and not catching up, so `rotateFailingBackup` (internal/subscribercore/feeds.go) closes it after four deadlines.
`holdsBacklog` is false, because no other feed has shown a missing range yet. The next backup has evicted the backlog. The first is then only asked for
a repair, which has no cursor, so it evicts the rest when the closed feed's cursor expires. The browser subscriber has the same code.

**Fix.** A feed that advances the head with frames older than the deadline stays open until another feed has shown a signed frame or proof at or
below the head (`isOnlyBacklogFeed`). When it is due for replacement, the next backup is dialed beside it. One that lacks the backlog is stopped and
goes behind the others. The same mistake closed the feed after a silence of about a second, also within the declared rate. The rule also covers
`rotateSecondBackup` and `stopFeed`, in both subscribers.

**Rejected.** Never rotating a feed that advances the head: a backup that delays every batch would never be replaced.

**Cost.** Two feeds share the path from the successor's acknowledgement to its first frame. They take both backup links, so an unreachable successor
costs a connect timeout before the next is dialed. A late relay that alone retains a backlog sets the pace of delivery, where there was a gap.

**Test.** `TestBackupBacklogScenarios` in internal/subscribercore, whose vectors the browser subscriber replays.

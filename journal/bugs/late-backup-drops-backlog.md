# A subscriber on a slow link discards its backlog while its primary is unreachable

Status: open

**Found by** an independent test of the clients.

**Promise.** The relay keeps a slow reader's backlog, and a backup takes over from a failed relay (docs/subscriber.md, What to expect).

**Symptom.** A subscriber cannot reach its primary, and receives a burst of 70 MB from a backup at 4 Mbit/s. It gets about half of 7,000 confirmed
lines, and a gap. With a reachable primary it gets all. The second release loses lines too.

**Cause.** The backup's feed is late and not catching up, so `rotateFailingBackup` (internal/subscribercore/feeds.go) closes it after four deadlines.
`holdsBacklog` is false, because no other feed has shown a missing range yet. The next backup has evicted the backlog. The first is then only asked for
a repair, which has no cursor, so it evicts the rest when the closed feed's cursor expires. The browser subscriber has the same code.

**Test.** test/reproductions/clients/late-backup-drops-backlog.sh.

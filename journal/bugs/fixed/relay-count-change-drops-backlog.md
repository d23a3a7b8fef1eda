# A slow reader loses its backlog when its stream gets more relays

Status: fixed

Found by an independent test of the clients.

**Promise:** a relay keeps the backlog of a slow reader, and a gap names only messages that no reachable relay retains
(docs/subscriber.md, What to expect).

**How it showed:** a subscriber reads a burst of 45 MB slowly, and `stream update --relay-count 7` adds two relays to the five. No relay
fails or leaves the stream. Six of nine subscribers got 1,666 to 2,002 of 4,500 confirmed lines, and a gap. Without the update all got 4,500.

**Cause:** the primary is the ticket's slot modulo the number of positions, so the next grant names another primary. `setRoute`
(internal/subscribercore/relays.go) keeps the old link as a backup. The new primary has evicted the backlog, and its feed starts far
above the subscription's head. `maintainFeeds` (feeds.go) then needs no backup, and `stopFeed` ends the only feed that has the backlog,
so the old primary evicts it too. A fix that only keeps the links of relays that leave the route does not cover this case.

**Fix:** A backup's feed that advances the head is neither stopped nor rotated while another feed has passed messages that
are missing, or while the primary has no feed yet. The other relays are still asked for that range.

**Cost:** A former primary's feed lasts until the new one has answered.

**Test:** `former_primary_completes_its_backlog` of `TestBacklogScenarios` in internal/subscribercore.

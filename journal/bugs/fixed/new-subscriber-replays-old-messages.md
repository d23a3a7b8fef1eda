# A new subscriber gets messages from before its start as if they were new

Status: fixed

Found by an independent test of the clients.

**Promise:** without `AfterSequence` or `StartAtLatest`, a subscription starts at the next message (package `subscriber`, `Request`).

**How it showed:** `publish` sends five lines and exits. Three or four of five relays restart, as in an upgrade. Subscribers start, and another
`publish` sends one line. With three, 1 to 4 of 20 subscribers print the five old lines before the new one. Without the restarts none
does. Relays that a stream gains while it has no publisher have an empty log too.

**Cause:** `maintainStart` (internal/subscribercore/start.go) fixes the start after two acknowledgements, even if neither has a head
proof. The head is then 0. The next run names its predecessor, so `Classify` gives `Missing`, and the subscription repairs everything
that any relay retains. The relay's `minPublishTime` filters only the live feed.

**Fix:** A subscription starts at 0 only when no relay that answers within 2 s has a proof; it asks them in turn. Relays also
keep a run's end across a restart. A filter by publish time was rejected, because a publisher whose time is behind would lose
its first messages silently.

**Cost:** On a stream that has never had a publisher, `Subscribe` dials each relay once, for up to 2 s. If every relay with a
proof is unreachable then, old messages can still arrive.

**Test:** `start_beside_empty_relays` of `TestStartScenarios` in internal/subscribercore.

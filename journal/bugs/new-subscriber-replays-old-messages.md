# A new subscriber gets messages from before its start as if they were new

Status: open

Found by an independent test of the clients.

**Promise:** without `AfterSequence` or `StartAtLatest`, a subscription starts at the next message (package `subscriber`, `Request`).

**How it showed:** `publish` sends five lines and exits. Three or four of five relays restart, as in an upgrade. Subscribers start, and another
`publish` sends one line. With three, 1 to 4 of 20 subscribers print the five old lines before the new one. Without the restarts none
does. Relays that a stream gains while it has no publisher have an empty log too.

**Cause:** `maintainStart` (internal/subscribercore/start.go) fixes the start after two acknowledgements, even if neither has a head
proof. The head is then 0. The next run names its predecessor, so `Classify` gives `Missing`, and the subscription repairs everything
that any relay retains. The relay's `minPublishTime` filters only the live feed.

**Script:** `test/reproductions/clients/new-subscriber-replays-old-messages.sh`

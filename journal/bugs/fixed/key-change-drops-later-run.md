# A key change loses the later runs in the backlog of a relay that has left

Status: fixed

**Found by** an independent test of the clients.

**Promise.** The relay keeps a slow reader's backlog, and a subscription continues when a key is replaced (docs/subscriber.md, What to expect).

**Symptom.** Two `publish` commands send 9 and 51 MB with one key. While a subscriber still reads the first run, its primary starts maintenance and the publisher key is
replaced. It gets 3,152 of 6,000 confirmed lines, and a gap from the end of the first run. Without the replacement it gets all. The second release loses lines too.

**Cause.** By reading: the fix for [key-change-drops-departed-feed](key-change-drops-departed-feed.md) keeps the feed only for the runs that the subscriber knew at
the change. `admitLinkEvent` (internal/subscribercore/outdated_feed.go) closes it at the second run's first frame, and nothing dials a relay that has left. Nothing
was lost with 15 s and a ticket's renewal between the two changes, probably because the new primary had shown the second run.

**Fix.** When the link to a relay that has left ends before that relay has completed its feed, both subscribers dial it again from the head, under the current
keys (`redialDepartedRelay` in internal/subscribercore/departure.go). That also covers a reset, a second change of keys, a change in the same grant as the departure, and a
slow page that closes its socket. A relay that leaves during a dial keeps its link too.

The first version missed two cases. A disconnection causes an early grant, which can [remove the primary before its redial](reset-drops-departed-backlog.md). A feed
that had advanced the head was also given up after one silence of 5 s. Both now get that dial. One refused dial also ended the feed. Dials now repeat
until 5 s have passed without progress, and for as long as the subscriber reaches no relay of the route either.

**Cost.** A relay that has stopped gets about seven dials, and delays a gap by up to 10 s.

**Test.** `TestDepartedRelayScenarios` in internal/subscribercore, whose vectors the browser subscriber replays.

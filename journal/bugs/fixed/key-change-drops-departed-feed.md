# A key change closes the feed of a relay that has left, and loses its backlog

Status: fixed

**Found by** an independent test of the clients.

**Promise.** The relay keeps a slow reader's backlog, and a subscription continues when a key is replaced (docs/subscriber.md, What to expect).

**Symptom.** A subscriber reads a burst of 60 MB slowly. Its primary starts maintenance and keeps running, and then the publisher key is replaced. It gets
about 3,200 of 6,000 confirmed lines, and a gap. Without the replacement it gets all. The second release loses lines too.

**Cause.** `setRoute` (internal/subscribercore/relays.go) closes the departed links for new keys. The fix for
[key-change-drops-backlog](key-change-drops-backlog.md) names this as a remaining case.

**Fix and test.** Those of [key-change-drops-batches-in-flight](key-change-drops-batches-in-flight.md).

**Cost.** A relay that has left does not learn of a new service key, and closed the feed at that key's first ticket. Both subscribers now show it the
last ticket of the replaced key instead (`TestDepartedRelayCompletesItsBacklogAfterAServiceKeyChange` in test/datapath). The feed still ends when that ticket
expires, or if one grant has both the departure and the new key.

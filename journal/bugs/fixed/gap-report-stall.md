# With unreachable relays, a gap stalls a subscriber for over a minute

Status: fixed

Found by an independent test of the data path.

**How it showed:** with 7 of 15 relays frozen, `subscribe --after` reported a gap after 35 to 70 s, and delivered nothing meanwhile. It now takes 11 to 12 s.

**Cause:** a gap needs two failed attempts of 5 s at each unreachable relay, and only two ran at once. An unreachable primary added up to 45 s,
because its dials have a growing timeout, and a repair request waited for it.

**Fix:** repairs use the search of [partition-stalls-subscribers.md](partition-stalls-subscribers.md). Links beyond two close once a repair
begins to arrive. While a backup is open, a request at the primary has the same timeout as any other.

**Rejected:** closing every third link as soon as it opens. A relay that lacks the range says so one round trip later, and would be dialed again and again.

**Cost:** a few duplicates, for one round trip, when several relays answer together.

**Tests:** `TestGapIsReportedInTimeBesideManyFrozenRelays` and `TestGapIsReportedInTimeAfterALongOutageOfThePrimary` in internal/subscribercore.

# A subscription to a closed stream does not end while the ledger is down

Status: fixed

Found by an independent test of the clients.

**Promise:** a closed stream gives its remaining messages and then `ErrUnknownStream` (docs/subscriber.md, What to expect). Subscribers
do not depend on the ledger (docs/architecture.md).

**How it showed:** a subscriber is paused while its stream closes. Five seconds later the ledger stops, and the subscriber continues. The
issuer and every relay know of the closure, but 60 s later `subscribe` still retries with `stream "scores" is not in this issuer's view
of the ledger`. 2 of 2 runs. With the ledger running it exits with 4.

**Cause:** `findRoute` (internal/issuer/routes.go) answers `NotFound` only after a ledger query. The issuer does not remember the streams
that it saw leave its view, although the request's `previous_ticket` names the stream ID.

**Fix:** the issuer remembers a stream that leaves its view for the retention time, and queries its record at once. A subscriber that
comes later than that, or an outage that starts before that one query, still waits for the ledger. Leaving the view is no proof by
itself: a restore or a replaced service key removes open streams too.

**Cost:** one query for each closed stream from each issuer.

**Test:** `TestClosureThatTheIssuerSawOutlastsTheLedger` in internal/issuer.

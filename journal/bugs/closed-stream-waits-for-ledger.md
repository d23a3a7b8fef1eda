# A subscription to a closed stream does not end while the ledger is down

Status: open

Found by an independent test of the clients.

**Promise:** a closed stream gives its remaining messages and then `ErrUnknownStream` (docs/subscriber.md, What to expect). Subscribers
do not depend on the ledger (docs/architecture.md).

**How it showed:** a subscriber is paused while its stream closes. Five seconds later the ledger stops, and the subscriber continues. The
issuer and every relay know of the closure, but 60 s later `subscribe` still retries with `stream "scores" is not in this issuer's view
of the ledger`. 2 of 2 runs. With the ledger running it exits with 4.

**Cause:** `findRoute` (internal/issuer/routes.go) answers `NotFound` only after a ledger query. The issuer does not remember the streams
that it saw leave its view, although the request's `previous_ticket` names the stream ID.

**Script:** `test/reproductions/clients/closed-stream-waits-for-ledger.sh`

# A stale second issuer stops a subscription that would survive an outage of all issuers

Status: open

Found by an independent test of the clients.

**Promise:** a subscription continues when an issuer is down or a key is replaced (docs/subscriber.md, What to expect), and survives an
outage of all issuers (docs/sponsor.md, Admit subscribers).

**How it showed:** the second of two issuers is cut off from the ledger, and misses a change of the publisher key. A subscriber has the
new key and receives the stream. Its home issuer stops. After the next routine renewal the subscriber gets no confirmed line and no gap,
and its status is "the stream has no publisher". 2 of 2 runs. If the second issuer stops too, the subscriber gets every line. In another
run delivery resumed when the home issuer returned.

**Cause:** `RequestGrant` (internal/issuerclient/session.go) and `replaceGrantLocked` (subscriber/grant_keeper.go) accept a grant whose
`route_version` is below that of the present one. The subscription returns to the replaced publisher key, and rejects every frame of the
current one. It would also accept that key's frames again. The browser's `replaceGrant` has no such check either.

**Script:** `test/reproductions/clients/stale-issuer-replaces-current-grant.sh`

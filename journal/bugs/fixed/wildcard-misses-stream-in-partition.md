# A wildcard silently misses a stream that lives while its issuers lack the ledger

Status: fixed

**Found by** a tester of the ledger, on real processes.

**Symptom.** The only issuer was cut off from the ledger for 21 s, in which a stream was created, confirmed a message and was closed. A running wildcard reported nothing.

**Cause.** If every issuer was stale, their old names counted as an ordinary listing.

**Fix.** The watchlist reports the start of such a period as an error of the wildcard, `ErrStaleListing` in Go, as it does when the issuers are down. Its streams continue, and `GetListingStatus` is unchanged.

**Cost.** Each outage of the ledger gives each wildcard one error event.

**What remains.** The stream's messages are not delivered, the event cannot name it, and a [shorter partition](../short-partition-hides-brief-stream.md) is not reported.

**Tests.** `TestWildcardReportsThatEveryListingIsStale` in test/datapath, and web/subscriber/test/watchlist.test.ts.

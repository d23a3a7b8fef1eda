# A sorted list omits an unchanged stream between pages

Status: fixed

Found by: independent check of the promises.

**How it showed.** Open streams a to d by name, two on a page, gave a, b, d when a closed between the pages.

**Cause.** The token of a sorted list was an offset.

**Fix.** The token holds the last element's sort key and ID.

**Rejected and failed attempts.** That alone fails for runway and urgency, which count down for every stream between two requests:
ascending pages would skip, and descending ones repeat for ever. The token therefore holds a digest of the key's other inputs, and
the node uses the element's present key while that digest is unchanged.

**Cost.** Tokens of sorted lists are longer, and those of an older node are refused. Streams whose runways count down at different
rates can still swap places across a page boundary.

**Test.** [`TestSortedPagesHoldEachUnchangedElementOnce`](../../../internal/ledger/node/ordered_page_test.go),
[`TestStreamsAreSortedPagedAndFoundAsUsersExpect`](../../../internal/ledger/node/lists_test.go).

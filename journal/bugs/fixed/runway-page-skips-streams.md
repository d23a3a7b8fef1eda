# A list by runway omits unchanged streams after a top-up

Status: fixed

**Found by.** An independent test of the ledger, money and books.

**Promise.** The pages of a sorted list hold each unchanged element once.

**Symptom.** Six streams, a to f, had equal deposits, and were listed by runway, two on a page. The sponsor topped up the two of the first
page and read on 3 s later. The pages held a, b, a, b. The four streams with the least runway never appeared.

**Cause.** Runways count down between requests, so `cutOrderedPage` (internal/ledger/node/ordered_page.go) takes the present key of the token's
stream. After a change of that stream it uses the token's old key instead, and skips every stream that has since counted down past it. The order
by urgency has the same key. See [sorted-pages-skip-stream](sorted-pages-skip-stream.md).

**Fix.** The token also holds the first stream of the next page, and the boundary follows that one if the last has changed.

**Rejected options.** Sorting by the time at which the deposit ends is stable only for streams that are served; before the launch
every page would repeat. See [unequal-runways-cross-pages](unequal-runways-cross-pages.md) for what remains.

**Cost.** A longer token.

**Test.** `TestSortedPagesHoldEachUnchangedElementOnce` in internal/ledger/node.

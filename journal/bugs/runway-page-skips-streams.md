# A list by runway omits unchanged streams after a top-up

Status: open

**Found by.** An independent test of the ledger, money and books.

**Promise.** The pages of a sorted list hold each unchanged element once.

**Symptom.** Six streams, a to f, had equal deposits, and were listed by runway, two on a page. The sponsor topped up the two of the first
page and read on 3 s later. The pages held a, b, a, b. The four streams with the least runway never appeared.

**Cause.** Runways count down between requests, so `cutOrderedPage` (internal/ledger/node/ordered_page.go) takes the present key of the token's
stream. After a change of that stream it uses the token's old key instead, and skips every stream that has since counted down past it. The order
by urgency has the same key. See [sorted-pages-skip-stream](sorted-pages-skip-stream.md).

**Test.** [runway-page-skips-streams.sh](../../test/reproductions/core/runway-page-skips-streams.sh)

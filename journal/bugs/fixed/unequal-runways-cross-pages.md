# A list by runway can omit or repeat a stream that crosses a page boundary

Status: fixed

**Found by.** A review of the fix of [sorted-pages-skip-stream](sorted-pages-skip-stream.md).

**Symptom.** Between two requests a served stream's runway counts down, and that of a stream without relays does not. If the two
are within that time of each other at a page boundary, one is omitted or repeated. The same happens when both streams beside the
boundary change at once. Only the orders by runway and urgency are affected, and one page holds up to 2,000 streams.

**Cause.** The node computes each page from the present state, and cannot compute a runway as of the first page.

**Fix.** The token of these orders names the last 500 listed streams, and the next page leaves them out. Until 500 are listed it needs no boundary, and any change of order is
harmless. After that the boundary lies in the middle of the named streams.

**Rejected and failed attempts.** Keeping the first page's order on the node costs memory for anonymous callers, and does not survive a failover. Naming every listed stream
would exceed a query's 16 KiB. A boundary before all named streams repeated those that crossed it from before.

**Cost.** Such a token has up to 4 KiB, and typically 1 KiB. Beyond 500 streams, one is still omitted or repeated if it moves by over 250 positions relative to the boundary between two requests.

**Test.** `TestSortedPagesHoldAnElementThatCountsDownPastTheirBoundary` and `TestLongListHoldsEachElementOnceWhileKeysCountDownAtDifferentRates` in internal/ledger/node.

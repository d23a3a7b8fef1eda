# A list by runway can omit or repeat a stream that crosses a page boundary

Status: open

**Found by.** A review of the fix of [sorted-pages-skip-stream](sorted-pages-skip-stream.md).

**Symptom.** Between two requests a served stream's runway counts down, and that of a stream without relays does not. If the two
are within that time of each other at a page boundary, one is omitted or repeated. The same happens when both streams beside the
boundary change at once. Only the orders by runway and urgency are affected, and one page holds up to 2,000 streams.

**Cause.** The node computes each page from the present state, and cannot compute a runway as of the first page.

**Not fixed.** Two fixes cover the common cases. Keeping the first page's order on the node would cover the rest, but costs
memory for anonymous callers and does not survive a failover; it was not built.

**Test.** `TestSortedPagesHoldAnElementThatCountsDownPastTheirBoundary` in internal/ledger/node, an expected failure.

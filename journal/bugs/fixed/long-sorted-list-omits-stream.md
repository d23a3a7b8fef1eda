# A sorted list of over 500 streams can omit one

Status: fixed

**Found by.** An independent test of the books, in 3 of 58 listings.

**Symptom.** A stream was on none of the pages of a sorted list.

**Cause.** After [unequal-runways-cross-pages](unequal-runways-cross-pages.md) a token named the last 500 listed streams. Streams with nearly equal runways
can move by more positions than that covers. The other numeric orders had no such list at all, although a settlement changes every deposit and every relay's pay. The
tester's listings were not kept; the Go test shows these causes.

**Fix.** The token of every numeric order names all listed elements, so no change of order matters. The earlier fix had rejected that for its size. A Rice code, outside
the token's JSON, needs at most one bit for each ID.

**Cost.** A token has up to 7 KiB in place of 4, and the test's bound on its length follows. Where IDs exceed 40,000 a long listing can fill it, and then continues with the 500
streams around the boundary. An element that has moved before the boundary appears at the top of the next page.

**Test.** `TestLongListHoldsEachElementOnceWhateverTheChangeOfOrder` in internal/ledger/node.

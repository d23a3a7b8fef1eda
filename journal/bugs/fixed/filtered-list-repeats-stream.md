# A sorted list repeats a stream that leaves its filter for one page

Status: fixed

**Found by.** An independent test of the ledger and the commands.

**Symptom.** A stream of the first page had too long a runway for the filter during the second request. It was on the third page again.
docs/api.md promises each element once, however the figures change.

**Cause.** `newPageBoundary` (internal/ledger/node/ordered_page.go) names only those listed elements that match the filter now.

**Fix.** A token keeps the listed elements that have left the filter. A full token keeps 500 of them.

**Cost.** Those elements take room in the token, whose limit is unchanged.

**Test.** `TestListedElementThatReturnsToTheFilterIsNotRepeated` in internal/ledger/node.

# A sorted list repeats a stream that leaves its filter for one page

Status: open

**Found by.** An independent test of the ledger and the commands.

**Symptom.** A stream of the first page had too long a runway for the filter during the second request. It was on the third page again.
docs/api.md promises each element once, however the figures change.

**Cause.** `newPageBoundary` (internal/ledger/node/ordered_page.go) names only those listed elements that match the filter now.

**Test.** test/reproductions/tools/filtered-list-repeats-stream.sh.

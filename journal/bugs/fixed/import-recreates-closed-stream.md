# An import recreates a stream that is closed while it runs, and reports it as unchanged

Status: fixed

**Found by** an independent test of the fix of [skipped-stream-supersedes-nothing](skipped-stream-supersedes-nothing.md), on real processes behind a proxy that delays transactions.

**Symptom.** A row has a `funding` of 0 and names an open stream. `stream close` closes that stream after the import has read the ledger. The import creates a new stream of
that name with an empty deposit, exits with 0, and counts the row in `unchanged_count`. The streams are those of a closure followed by an import, so only the counts are wrong.
With a `funding` above 0, or after a concurrent `stream update`, the import exits with 3 and applies nothing of that batch. Before that fix it succeeded in all three cases and left the stream alone.

**Cause.** `planImport` (internal/cli/stream_create.go) submits an unchanged row with an expected cost of 0, which a new stream without funding has too. The closure supersedes the
transaction, and `submit` (internal/cli/session_submit.go) signs it again without a new plan.

**Fix.** The import reads the ledger's change count before its other queries, and signs every batch with that count, once. Any closure of a listed stream
since then rejects the batch, also one before the signature, which the old code missed too. The import exits with 3 and names the cause.
Planning again would recreate a stream that somebody has just closed, and an expected stream ID in each order would need new rules.

**Test.** `TestImportDoesNotRecreateAStreamThatIsClosedWhileItRuns` in internal/cli.

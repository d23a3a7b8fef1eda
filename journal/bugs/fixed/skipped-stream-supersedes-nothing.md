# A command that timed out undoes a later import or closure that skipped its stream

Status: fixed

**Found by** an independent test of the fix of [timed-out-command-undoes-later-one](timed-out-command-undoes-later-one.md), on real processes behind a proxy that delays transactions.

**Symptom.** `stream close a` exits with 5. An import that lists `a` then succeeds and counts it as unchanged, and afterwards the delayed transaction closes it.
Likewise a delayed `stream create b` opens `b` after `stream close b c` has skipped the closed stream of that name.

**Cause** (read). `planImport` (internal/cli/stream_create.go) and `findStreamIDs` (internal/cli/stream_update.go) submit nothing for a stream that needs no change, so its change numbers stay.

**Fix.** Under rules 3 an import also submits its unchanged rows, last and with an expected cost of 0, and `stream close` the closed streams that it names.

**Cost.** A repeated import adds its rows to the history and uses fee units, under one for a row with a short name, of the 32 that each stream makes free in an epoch.
`--all` and `--published-by` select only open streams, so a delayed creation can still follow `stream close --all`.

**Test.** `TestDelayedTransactionDoesNotUndoACommandThatLeftItsStreamUnchanged` in internal/cli. The reproduction passed on real processes.

# A command that timed out undoes a later import or closure that skipped its stream

Status: open

**Found by** an independent test of the fix of [timed-out-command-undoes-later-one](timed-out-command-undoes-later-one.md), on real processes behind a proxy that delays transactions.

**Symptom.** `stream close a` exits with 5. An import that lists `a` then succeeds and counts it as unchanged, and afterwards the delayed transaction closes it.
Likewise a delayed `stream create b` opens `b` after `stream close b c` has skipped the closed stream of that name.

**Cause** (read). `planImport` (internal/cli/stream_create.go) and `findStreamIDs` (internal/cli/stream_update.go) submit nothing for a stream that needs no change, so its change numbers stay.

**Workaround.** After a `stream close` that exited with 5 or 130, keep the stream with `stream create`. After such a `stream create`, wait two minutes before closing the stream.

**Test.** test/reproductions/tools/skipped-stream-supersedes-nothing.sh.

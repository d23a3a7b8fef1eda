# A repeated `stream close` of a decomposed name closes another stream

Status: open

**Found by.** An independent test of the ledger and the commands.

**Symptom.** A sponsor had `café` in both Unicode forms, as [import-duplicates-padded-name](import-duplicates-padded-name.md) leaves it. `stream close` with the decomposed
name closed that stream, and its repeat closed the other. Without the other, the repeat exits with 4.

**Cause.** `findStream` and `findStreamIDs` (internal/cli) take the exact name only while its stream is open, and then the normalized one.
`stream create` with the composed name also still funds a second stream beside an open one with the decomposed name.

**Test.** test/reproductions/tools/repeated-close-takes-normalized-name.sh.

# A repeated `stream close` of a decomposed name closes another stream

Status: fixed

**Found by.** An independent test of the ledger and the commands.

**Symptom.** A sponsor had `café` in both Unicode forms, as [import-duplicates-padded-name](import-duplicates-padded-name.md) leaves it. `stream close` with the decomposed
name closed that stream, and its repeat closed the other. Without the other, the repeat exits with 4.

**Cause.** `findStream` and `findStreamIDs` (internal/cli) take the exact name only while its stream is open, and then the normalized one.
`stream create` with the composed name also still funds a second stream beside an open one with the decomposed name.

**Fix.** A command normalizes a name only if no stream of the sponsor has it, open or closed. `stream create` refuses a new name that an open stream has in another form.
A top-up no longer takes the other form's use of its request key for its own first attempt.

**Cost.** A decomposed name keeps selecting its closed stream, so `stream create` refuses it and gives the composed form. For a name outside ASCII that command lists
the sponsor's streams. It does not compare an ASCII name with the few characters that normalize to ASCII, such as the Kelvin sign.

**Test.** `TestNameSelectsTheSameStreamAfterItsClosure` in internal/cli. The reproduction was rerun with both streams created through the API, since `stream create` now refuses the second.

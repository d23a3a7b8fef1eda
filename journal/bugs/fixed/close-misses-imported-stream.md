# `stream close` leaves an imported stream open if a closed one has its decomposed name

Status: fixed

**Found by** an independent test of the ledger and the commands.

**Symptom.** A stream with a decomposed name is created through the API and closed. An import of that name creates a stream. `stream close` with that name and another then exits with 0,
and the new stream stays open. With that name alone it is rejected with "stream 1 is closed". Commit a889453 closes the new stream.

**Cause** (read). Since [repeated-close-takes-normalized-name](repeated-close-takes-normalized-name.md), the name keeps selecting the closed stream. `stream create` therefore refuses it,
but `planImport` sees only the normalized name, and compares it only with open streams.

`publish` and `sponsor token` always normalized too. They could not name a stream with a decomposed name, and took its composed namesake if there was one.

**Fix.** Every command resolves a name with `resolveStreamName` (internal/cli), and `stream create` and `stream import` share `resolveOrderName`. A row can now name an open stream with a decomposed name.
Both commands refuse a decomposed name while both forms are open, because an earlier release's run of the same order funded the composed one.

**Cost.** For a decomposed name `publish` asks the ledger. Without the ledger it repeats the choice that its state directory shows, after 2 s more if that is the composed form.
`sponsor token` has no ledger, so its token for a decomposed name admits to both forms.

**Test.** `TestImportResolvesANameAsOtherCommandsDo`, `TestPublishResolvesANameAsOtherCommandsDo` and `TestTokenCoversEveryStreamThatItsNameMaySelect` in internal/cli.

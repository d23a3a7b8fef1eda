# `stream close` leaves an imported stream open if a closed one has its decomposed name

Status: open

**Found by** an independent test of the ledger and the commands.

**Symptom.** A stream with a decomposed name is created through the API and closed. An import of that name creates a stream. `stream close` with that name and another then exits with 0,
and the new stream stays open. With that name alone it is rejected with "stream 1 is closed". Commit a889453 closes the new stream.

**Cause** (read). Since [repeated-close-takes-normalized-name](repeated-close-takes-normalized-name.md), the name keeps selecting the closed stream. `stream create` therefore refuses it,
but `planImport` sees only the normalized name, and compares it only with open streams.

**Test.** test/reproductions/tools/close-misses-imported-stream.sh.

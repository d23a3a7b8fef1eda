# `stream import` funds two rows that differ only in the kind of space

Status: fixed

**Found by** an independent test of the fix of [import-duplicates-name-with-no-break-space](import-duplicates-name-with-no-break-space.md), on real processes.

**Symptom.** One file had the rows `my feed` and the same name with U+00A0. The import funded both, and exited with 0.

**Cause.** That fix compared a new name only with the open streams.

**Fix.** `planImport` also compares it with the file's other new names. A check in the parser would have refused a file that lists two such streams that exist.

**Cost.** Once one of two such streams is closed, a file with both rows exits with 2, and only `stream create` reopens it.

**Test.** `TestImportRefusesNewRowsThatDifferOnlyInTheKindOfSpace` in internal/cli.

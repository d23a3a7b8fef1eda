# `ledger repair` could not read an incremental backup

Status: fixed

**Found by** a tester of the ledger's storage, on real processes.

**Symptom.** With the directory of `ledger backup --directory` it failed with "is a directory".

**Cause.** The command opened only files.

**Fix.** It reads the backup's records through the same read-only opener as `ledger restore`. It reads them by offset, so damage elsewhere in the
backup does not matter.

**Cost.** None.

**Test.** `TestRepairReadsAnIncrementalBackup` in internal/cli.

# `ledger restore` could not read an incremental backup on a read-only volume

Status: fixed

**Found by** a tester of the ledger's storage, on real processes.

**Symptom.** It failed with "read-only file system".

**Cause.** It took a write lock, and opened the files for writing.

**Fix.** It takes a read lock where it can take no other, and opens the store through `historystore.ReadOnlyFS`.

**Cost.** None.

**Test.** `TestReadOnlyStoreWritesNothing` in internal/ledger/historystore.

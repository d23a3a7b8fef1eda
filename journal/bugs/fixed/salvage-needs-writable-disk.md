# `ledger salvage` fails on a full disk, and modifies the only copy

Status: fixed

**Found by.** An independent test of the operator's tools, on real processes.

**Symptom.** A salvage of an intact directory on a full disk failed with `no space left on device`, although `--out` was
on another disk.

**Cause.** It loaded the directory as a starting node does: it rewrote the log, replayed it into `history/`, and
quarantined a damaged snapshot.

**Fix.** It works on a temporary copy beside `--out`, and only takes the lock of the directory, unless the file system
is read-only.

**Cost.** Twice the size of the directory beside `--out`, and the time of the copy.

**Test.** `TestOfflineCommandsKeepTheLogOfADamagedDirectory` in internal/ledger/node compares every file before and
after.

# `ledger salvage` fails on a full disk if the lock file is missing

Status: fixed

**Found by** an independent test of the operator's tools, on real processes.

**Symptom.** The command exited with "no space left on device" on a directory that it only needs to read.

**Cause.** It creates a missing lock file, and went on without write access only for a read-only disk or a missing permission.

**Fix.** It goes on after `ENOSPC` and `EDQUOT` too.

**Test.** `TestSalvageNeedsNoSpaceForAMissingLockFile` in internal/ledger/node. On a tmpfs without free inodes the command failed before the fix, and succeeds after it.

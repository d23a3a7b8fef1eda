# `ledger salvage` fails on a write-protected directory

Status: fixed

**Found by** reading the code, in an independent test of the operator's tools.

**Symptom.** After `chmod -R a-w` on the only copy, a salvage by another user than root fails with "permission denied". The guide says that it only reads the directory.

**Cause.** The lock file is opened for writing. The [earlier fix](salvage-needs-writable-disk.md) excepted only a read-only file system, and then checked no lock.

**Fix.** Without write access, the command tests the lock through a read-only descriptor. It therefore also refuses a running node's directory on a read-only mount.

**Cost.** None.

**Test.** `TestSalvageNeedsNoWritePermission` in internal/ledger/node.

# A salvage without write access does not keep a node out

Status: fixed

**Found by** a reading of the code. Shown in a Go test, not on real processes.

**Symptom.** While `ledger salvage` ran as a user who can only read the data directory, the directory was not locked. The node could start and change the files under the copy.

**Cause.** `checkUnlocked` took a read lock only to detect a running node, and closed the file at once.

**Fix.** The salvage holds that lock until it ends. A directory without a lock file, which no node has run in, is still read without one.

**Not a bug.** The same reading suspected that `ledger repair` accepts a source that fails with `EIO` everywhere, which it reads as zeros. It warns of each block, writes nothing, and
fails with "no intact copy". `TestOfflineCommandsKeepTheLogOfADamagedDirectory` now covers that.

**Test.** `TestSalvageNeedsNoWritePermission` in internal/ledger/node.

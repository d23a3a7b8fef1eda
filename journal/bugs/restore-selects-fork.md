# `ledger restore` prefers directories marked `forked` to an intact majority

Status: fixed

**Found by.** An independent test of the operator's tools, on real processes.

**Symptom.** The three founders of a ledger of seven had run on old disks, and had been marked as forked. A restore with
the salvages of all seven chose their 12 records over four intact copies of 209.

**Cause.** The ranking by term of [restore-selects-rollback](restore-selects-rollback.md). `ledger salvage` also ignored
the marker.

**Fix.** That selection, which refuses two histories that both ran. `ledger salvage` and `ledger repair` refuse a marked
directory, so the guide's steps lead to the intact history without a choice.

**Cost.** To salvage a fork that is the only copy left, the administrator deletes `replica/forked`.

**Test.** `TestOfflineCommandsRefuseAFork` in internal/ledger/node, and
`TestSelectBackupKeepsEveryCommittedRecordOrRefuses` in internal/ledger/machine/durable.

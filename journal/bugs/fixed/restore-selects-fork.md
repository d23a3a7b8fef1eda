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

**Test.** `TestRestoreKeepsTheIntactHistoryOrRefusesTheSalvagesOfAFork` in internal/ledger/node makes a real fork of three
founders, and requires the refusal of their salvages, the refusal of the selection once the markers are deleted, and the whole
balance after a restore from the other four. `TestOfflineCommandsRefuseAFork` there, and
`TestSelectBackupKeepsEveryCommittedRecordOrRefuses` in internal/ledger/machine/durable, cover the parts.

**Independent check.** Since [founders-on-old-disks](founders-on-old-disks.md) the original reproduction fails in its set-up: it
rolls back only the data directories, so the membership files keep the founders waiting, and no fork arises. With
`data.membership` deleted too, on real processes, the three founders were marked, their salvages were refused, and the restore kept
the balance of 51,000. With `replica/forked` deleted as well, the restore refused the seven files.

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

**Independent check.** The original reproduction now fails in its set-up, at "the founders did not start". It rolls back only
the data directories, so since [founders-on-old-disks](founders-on-old-disks.md) the membership files keep the founders waiting, and
no fork arises. The product is right, and the set-up is outdated: it must delete `data.membership` too. With that one change, on
real processes, the three founders were marked, their salvages were refused, and the restore kept the balance of 51,000. With
`replica/forked` deleted as well, the restore refused the seven files. No single test of the project is as strict. Three cover
the parts: `TestForkOfIsolatedFoundersIsRefusedByInformedClientsAndStopsOnContact` makes a real fork but salvages nothing,
`TestOfflineCommandsRefuseAFork` writes the marker itself, and the selection's test builds its backups without a node. None passes the
salvage of a real fork to a restore; the first of them could, before it wipes the founders.

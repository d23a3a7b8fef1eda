# One wrong clock makes `ledger restore` select an abandoned lineage

Status: fixed

**Found by.** An independent test of the ledger's clocks, disks and restores, on real processes.

**Symptom.** A trial restore on a host whose clock was 2 h ahead never ran. A later restore with every backup preferred
its salvage to the lineage that had acknowledged 10 transfers.

**Cause.** Sibling lineages were ordered by the wall clock of the restoring host.

**Fix.** The [selection](restore-selects-rollback.md) uses no clock. The new lineage is also dated after that of every
input, because running nodes still order lineages by their start.

**Cost.** None.

**Test.** `TestSelectBackupKeepsEveryCommittedRecordOrRefuses` in internal/ledger/machine/durable, cases "lineage that
never ran" and "two lineages ran".

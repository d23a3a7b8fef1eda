# A repeated `ledger init` outranks the whole ledger in `restore` and `ledger status`

Status: fixed

**Found by.** An independent test of the operator's tools, on real processes.

**Symptom.** A rebuilt host ran `ledger init` again while the ledger was down. `ledger status` labelled the two intact
nodes `forked`, and a restore with every backup chose the history of one record.

**Cause.** Both commands took the lineage with the latest start time as the reference.

**Fix.** The start of a lineage that no record follows is not committed by any ledger. It constrains no
[selection](restore-selects-rollback.md), and `ledger status` takes it as the reference only if no node holds a lineage
that has run.

**Rejected options.** Taking the lineage that most nodes hold. After a real restore, the old directories may return on a
majority, and the status would then advise moving the live history away.

**Cost.** None.

**Test.** `TestRepeatedInitOutranksTheLedgerNeitherInStatusNorInRestore` in internal/cli.

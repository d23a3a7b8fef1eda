# A scrub stops at a record that no peer holds, and repairs nothing after it

Status: fixed

**Found by.** It was a known limit of [history-scrub](../../history-scrub.md). It was reproduced by an independent test of
the ledger's clocks, disks and restores, on real processes.

**Symptom.** Record 5 was damaged on all three nodes, and record 20 on one. That node never fetched record 20, so damage
accumulated behind the first.

**Cause.** A pass takes each offset and hash from the records before it, and so waited at the first damaged one for
good.

**Fix.** After 10 s without an answer the node logs the record, and continues with its stored offset and hash. Either
may be damaged too. A fetched record is therefore written at such an offset only if it also ends at its own stored
offset, and later hashes are rewritten only if the skipped hash has a proof to the root in memory. The node stays marked
as damaged, and the next pass asks again, at the normal pace.

**Cost.** A node with such a record scrubs without the pause between passes, at 10 MiB/s, until `ledger repair`.

**Test.** `TestScrubRepairsDamageBesideARecordThatNoPeerHolds` in internal/ledger/historystore alters every other byte
in turn. `TestScrubContinuesAfterARecordThatEveryNodeLacks` in internal/ledger/node runs the nodes.

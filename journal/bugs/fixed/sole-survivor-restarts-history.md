# One damaged survivor silently restarts the ledger from the genesis

Status: fixed

**Found by.** An independent test of the ledger's clocks, disks and restores, on real processes.

**Symptom.** Two of three directories were lost, and the third had one flipped byte in the header of its log. The nodes
served an empty history under the same lineage, and overwrote the records that a salvage would have recovered.

**Cause.** Storage treats a damaged log as an older state. A lineage's first snapshot with no entries is the one older
state that is unsafe: it looks like a fresh `ledger init`, which empty nodes may join.

**Fix.** A file `started` is written once the log's first entries are synced. A first snapshot without entries is
quarantined if that file exists or the log has no header.

**Rejected options.** Treating any damage to such a log as loss: a torn first write after `ledger init` would discard
the only copy, and a truncation between records shows no damage. Looking for later records in `history/`: they are not
synced, so a power loss removes the evidence.

**Cost.** One more synced file for each lineage. An image of the whole directory from before the first entry remains
indistinguishable from a new lineage.

**Test.** `TestLogThatLostEveryEntryIsNotTakenForANewLineage` in internal/ledger/replica/storage tries every length of
the log, and `TestSoleSurvivorWithoutItsLogEntriesWaitsForARestore` in internal/ledger/node runs the nodes.

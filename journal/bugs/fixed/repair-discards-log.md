# `ledger repair` empties the node and reports success

Status: fixed

**Found by.** An independent test of the operator's tools, on real processes.

**Symptom.** With `history/records` truncated, a repair from a complete backup printed `repair_count 0`, exited with 0,
and had moved the log with 20 acknowledged transfers to `quarantine/`.

**Cause.** The command loaded the directory as a starting node does, which sets damaged state aside, and then scrubbed
the empty store.

**Fix.** It reads only the Merkle tree from the snapshot. A first pass merges the intact local records with the copy's
and compares the root; only then does a second pass write. It needs neither `offsets` nor `hashes`, and rebuilds both.
Without a readable snapshot it fails and changes nothing.

**Rejected options.** Replacing all records from the copy when the end is missing: a short or foreign copy would
overwrite intact records before the root shows it.

**Cost.** The copy is read twice, so it cannot be a pipe.

**Test.** `TestOfflineCommandsKeepTheLogOfADamagedDirectory` in internal/ledger/node, and
`TestRepairFromACopyTakesOnlyTheDamagedRecords` in internal/ledger/historystore.

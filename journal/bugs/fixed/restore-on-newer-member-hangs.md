# A restore on a node that joined after the backup succeeds, and no ledger starts

Status: fixed

**Found by.** An independent test of the ledger's clocks, disks and restores, on real processes.

**Symptom.** `ledger restore` on member 4, with a backup from before it joined, exited with 0. Every node then reported
that no voter holds a history.

**Cause.** The voters come from the backup, and nothing checked that the node with the only copy is one.

**Fix.** `ledger restore` and `ledger init` read the `node_key` setting, refuse a key that is no voter's, and name the
voters. That covers a member in `--lost-members` too. Without the setting, the restore still prints the voters.

**Cost.** None.

**Test.** `TestLineageStartsWithVotersThatCanRunAndSign` in internal/ledger/machine/durable.

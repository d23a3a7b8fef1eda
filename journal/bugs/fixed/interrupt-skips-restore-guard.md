# Ctrl-C makes `ledger restore` fork a running ledger

Status: fixed

**Found by.** An independent test of the operator's tools, on real processes.

**Symptom.** `ledger restore` got one SIGINT while it compared two large backups. It wrote a new lineage beside two
serving nodes, and exited with 0.

**Cause.** The signal cancelled only the status queries, and a failed query counts as a stopped node. `ledger init` had
the same check.

**Fix.** The queries return the interrupt as an error, so neither command writes anything.

**Cost.** None.

**Test.** `TestInterruptedInitDoesNotTakeRunningNodesForStopped` in internal/cli.

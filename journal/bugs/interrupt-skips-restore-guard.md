# Ctrl-C makes `ledger restore` fork a running ledger

Status: open

Found by an independent test of the operator's tools.

**Promise:** a network has one history, `ledger restore` refuses while a node serves, and an interrupted command exits with 130.

**How it showed:** nodes 1 and 2 were serving. `ledger restore` started on node 3 with two backups of 100,000 records, and got
one SIGINT while it compared them. It did not stop or refuse: it wrote a new lineage without the latest transfers, and
exited with 0. Once node 3 ran on that directory, `ledger status` showed two histories, and a restart of node 2 stopped the
ledger.

**Cause:** `ledgerRestoreCommand.Run` in internal/cli/ledger_offline.go never checks its context. `queryLedgerNode` in
internal/cli/ledger_status.go discards every error, so with a cancelled context each node looks unreachable and the check
passes. By reading, `ledger init` skips its check in the same way. `ledger salvage` also ignores the first signal.

**Script:** `test/reproductions/tools/interrupt-skips-restore-guard.sh`. `CONTROL=1` sends no signal, and the command refuses.

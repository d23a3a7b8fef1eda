# `ledger status` reports an outage beside one paused node

Status: fixed

**Found by.** An independent test of the operator's tools.

**Symptom.** One of four nodes was paused, and the others served. `ledger status` exited with 5 and `ledger unavailable` in a third of
the calls, whatever `--timeout` was. Those calls listed the genesis members, without the added member 4. A killed node, which
refuses connections, causes neither.

**Cause.** `ledgerStatusCommand.Run` (internal/cli/ledger_status.go) lowers the timeout of its `GetNetwork` to `nodeStatusTimeout`, 3 s. That equals the
client's timeout for one attempt, so a call that starts at a silent node never fails over. The command then neither adopts the current
members nor lists removed participants, and returns that error although the nodes' own answers show a serving majority.

**Fix.** If the query fails although a node serves, the command repeats it with the whole `--timeout`.

**Cost.** Such a call takes 12 s. A node that serves but refuses the query, as a fork does, makes it wait for `--timeout`.

**Test.** `TestLedgerStatusSucceedsBesideASilentNode` in internal/cli.

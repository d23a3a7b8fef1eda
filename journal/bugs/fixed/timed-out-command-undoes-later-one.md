# A command that timed out undoes a later one

Status: fixed

**Found by** an independent test of the promises, under random load and faults.

**Promise.** After exit code 5 or 130, every command but `publish` and those that move money is safe to repeat (docs/errors.md).

**Symptom.** One ledger node cannot reach its peers for a few seconds. `relay maintenance start` exits with 5, its repeat succeeds, and so does
`relay maintenance end`. When the partition ends, the first attempt is applied too, and the relay returns to maintenance. In the random run it stayed
unpaid for 13 epochs, until its next `maintenance end`. The script showed it in three runs of three.

**Cause.** The cut-off node had accepted the first attempt, which reached the leader after the partition. The repeat has another request ID, and the
first is valid for two minutes (`Client.Sign`), however early its command ends. The documents did not say that it
can follow later commands. By reading, `stream update` and `relay update` can be undone in the same way, and an interruption acts like the timeout.

**Limit.** The command must end before it fails over, which takes 3 s. With the default `--timeout` it sent the same request ID to another node, and nothing was undone.

**Rejected options** (read, none built). An expiry at the end of `--timeout` rejects every command of a host whose clock is behind by more, and does not cover an interruption.
A node could drop a queued proposal whose caller has left, but not one that is already on its way to the leader.

**Fix.** Rules 3 count the accepted transactions that set a value, and each subject keeps the count at its last change (internal/ledger/state/change_numbers.go).
A command reads the count before it signs, and the ledger rejects it as `superseded` if its subject has a higher one. Any command that starts after it has
ended is applied after that read. A command that is still running reads and signs again. This also covers a late `stream create` that would reopen a closed stream,
`sponsor register`, `admin launch`, `admin admit-sponsor` and the replacements of keys.

**Cost.** One more query for each transaction of a command. Of concurrent commands on one subject, each can pay a further fee for each other one. Rules 1 and 2,
commands of an earlier release, and programs that do not set `known_change_count` keep the fault; after exit code 5 or 130, wait two minutes there.

**Test.** `TestDelayedCommandDoesNotUndoALaterOne` in internal/cli, and `TestDelayedTransactionIsSupersededOnlyByAChangeOfItsSubject` in internal/ledger/state.
The reproduction passed on real processes, but the new query alone keeps most of its commands from the cut-off node. With a proxy that holds the transaction back, an independent
test saw 14 of 14 kinds of late command superseded. The first version [starved large batches](batch-command-is-superseded-until-timeout.md).

# A restore makes a voter of a member that never started

Status: fixed

**Found by.** An independent test of the operator's tools, on real processes.

**Symptom.** After `admin add-member` for a node that never started, a restore on the three running nodes left all of
them waiting for voter 4.

**Cause.** Every holder of the beacon's keys became a voter of the new lineage, although such a member had been only a
learner.

**Fix.** An added member that is no voter in the backup and has approved neither the active nor the pending key is left
out, and the leader adds it as
a learner. It stays a voter if the others could not sign without it, so that the nodes say whom they wait for. `ledger
restore` prints the voters.

**Wrong guess.** The report proposed the holders of the active key as the voters. A majority of approvals activates a
key, so the member that never started is one of them. My first fix looked only at approvals, and broke the restore of
a backup under rules 1, which record no late approval; `test/upgrade` found that.

**Cost.** None.

**Test.** `TestLineageStartsWithVotersThatCanRunAndSign` in internal/ledger/machine/durable.

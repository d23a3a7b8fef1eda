# A witness that found a rollback exited with 2, or with 0

Status: fixed

**Found by** a tester of the ledger's storage, on real processes.

**Symptom.** After the restore of an older backup, `verify --follow` exited with the code of a usage error, or with 0 if it was interrupted while it
still compared the members.

**Cause.** The node's refusal passed on as `ErrInvalidRequest`, and an interrupt discarded every error.

**Fix.** That refusal is `verifier.ErrHistoryChanged`, and a fault that was found before an interrupt decides the exit code.

**Cost.** None.

**Test.** `TestInterruptedWitnessStillReportsARollback` in internal/cli.

# After a restore that left one member, `ledger backup --directory` failed

Status: fixed

**Found by** a tester of the operators' tools, on real processes.

**Symptom.** It waited for a second member to confirm the records.

**Cause.** It asked the ledger's members, lost ones included, and ignored the setting `members`.

**Fix.** A member that `members` lists alone confirms by itself, as it answers every other call.

**Cost.** Such a backup has only that member's word.

**Test.** `TestSoleSurvivorConfirmsAnIncrementalBackup` in internal/cli.

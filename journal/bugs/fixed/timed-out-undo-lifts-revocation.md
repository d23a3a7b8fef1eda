# A timed-out `sponsor revoke --undo` lifts a later revocation

Status: fixed

**Found by.** A tester of tickets and access.

**Symptom.** An `--undo` timed out at a follower without peers. A later revocation exited with 0, and the delayed transaction then lifted it.

**Cause.** `RevokeAccounts` came after the change numbers, and got none, so the ledger ignored its `known_change_count`.

**Fix.** Under rules 5 each sponsor has 256 change numbers for revocations, selected by the first byte of the account's hash. A test now requires every action to have a number or an exemption.

| Option | Why not |
|---|---|
| One number for the sponsor | Concurrent revocations of different accounts would supersede one another, and only one would succeed in each attempt |
| One for revoking and one for lifting | A delayed revocation could still shorten a later one |
| One for each account | A lifted revocation has no record, so it would need a tombstone and its expiry |

**Cost.** At least 256 bytes of state for a sponsor that has revoked. One in 256 concurrent revocations of other accounts signs again, which the command does by itself.

**Test.** `TestDelayedTransactionIsSupersededOnlyByAChangeOfItsSubject` in internal/ledger/state.

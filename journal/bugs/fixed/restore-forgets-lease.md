# A restore that loses a rise of max_offline hides confirmed messages

Status: fixed

**Found by.** A tester of the fault record, with real processes.

**Effect.** A cut-off publisher confirmed a line under a lease of 1 h, after the overlap of the backup's 10 s had ended. A new subscriber got no gap.

**Cause.** The restore's anonymous run had the backup's `max_offline`.

**Fix.** Under rules 5 it has the largest allowed one, 30 days, until `declare-dead`.

**Cost.** After a restore new subscriptions begin with a possible gap until the sponsor runs `declare-dead`. A stream that is created after the restore still uses its own setting: 30 days would give every new stream that gap, and keep each closed one in the state. A backup from before rules 4 still gets no such run.

**Test.** `TestRunOfARestoreOutlastsEveryLeaseUntilItIsDeclaredDead` in internal/ledger/state.

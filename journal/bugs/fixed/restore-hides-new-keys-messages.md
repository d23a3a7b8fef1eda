# After a restore loses a key replacement, confirmed messages vanish without a gap

Status: fixed

**Found by.** A tester of the fault record, with real processes.

**Effect.** `--latest` printed the replaced value and `--after` nothing, both without a gap.

**Cause.** Relays discard a log that the restored key does not verify, and show the earlier recorded end. No frame can show the restore before the next run.

**Fix.** Under rules 5 the route's `run_status` names a restore's run while it is the last, and such a subscription starts with a possible gap.

**Cost.** Each stream's route changes at a restore, and at the next start of a publisher.

**Wrong guess.** Hiding the recorded end gives a resumed subscription no gap either, and a relay's word would let one liar cause gaps. The first version took this gap for one at the subscriber's head, and so omitted a later gap below it; one of 48,000 simulated histories showed that (`gap_of_a_restore_hides_no_earlier_gap`).

**Test.** The vectors `latest_after_a_restore_is_a_possible_gap` and `resume_after_a_restore_is_a_possible_gap`, and `TestRunOfARestoreOutlastsEveryLeaseUntilItIsDeclaredDead` in internal/ledger/state.

# A stream that is created after a restore can overlook a lost publisher's lease

Status: open

Known issue (Lost messages): If a restore loses a stream, and it is created again with the same ID and a lower `max_offline`, a publisher that is cut off from the ledger can confirm messages for which nobody gets a gap.

**Found by** reading. No run of real processes has shown the loss.

**Promise.** P9: no confirmed message is lost without a gap.

**Cause.** A restore adds an anonymous run for the publishers that the lost history has registered, which gives subscribers their gap. Under rules 5 it lasts 30 days for the streams of the backup.
A stream that is created later gets it only within its own `max_offline` of the restore, and for that long (`addForgottenRuns` in internal/ledger/state). The lost stream with the same ID, name and key may have had a longer one.

**Tried.** Nothing yet. The same 30 days would give every new stream's subscribers a possible gap for a month after a restore, until its sponsor runs `stream declare-dead`.

**Test.** `TestStreamThatIsCreatedAfterARestoreOutlastsTheLostOnesLease` in internal/ledger/state, an expected failure. It checks the run log, not the deliveries.

# A relay that was suspended for an absence is listed as unpaid after its return

Status: fixed

**Found by** `epoch_unpaid_time` in test/robustness, seed 6006: 251 ms in an epoch without downtime.

**Cause.** An absence ends where the first sighting's cover starts, but the suspension ended when that sighting was recorded, up to two slots later. A suspended relay has no stream, so
only `unpaid_ms` was too high.

**Fix.** Both end at the same time.

**Test.** `TestSuspensionForAnAbsenceAddsNoUnpaidTime` in internal/ledger/state lists 16 s too much without the fix.

# A restore of a backup from before rules 5 can overlook a lost publisher's lease

Status: open

Known issue (Lost messages): After the restore of a backup from before rules 5, a publisher that is cut off from the ledger can confirm messages for which nobody gets a gap. Take a backup as soon as rules 5 are active.

**Found by** reading, as the limit of [two](fixed/restore-forgets-lease.md) [fixes](fixed/stream-after-restore-misses-lease.md).

**Promise.** No confirmed message is lost without a gap.

**Cause.** A restore is a record, which the backup's rules apply. Rules 4 give its anonymous run the backup's `max_offline`, which the lost history may have raised, and give out lost stream IDs again. Rules 1 to 3 add no such run.

**Tried.** Nothing was built. Released rules cannot change. The activation of rules 5 could add the run and skip the IDs, but it can come after the overlap has ended and the IDs are taken, and rules 1 to 3 do not store the time of a restore.

**Test.** `TestRestoreOfEarlierRulesOutlastsALostLease` in internal/ledger/state, an expected failure. It checks the run log, not the deliveries.

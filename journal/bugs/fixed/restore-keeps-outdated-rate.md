# After a restore, a publisher confirms the backup's message rate as current

Status: fixed

**Found by.** An independent test of the operator's tools, commands and books.

**Promise.** Running clients follow a restore. Figures are current or state their age.

**Symptom.** A backup was taken while a stream was idle, and restored while it carried 95 messages a second. Three epochs later the stream was `healthy`, with
`messages_per_epoch` 0, `deliveries_per_epoch` 0 and a current `rate_reported_at`. The audit's weights and budgets derive from these figures; the effect on
ejections was not measured. The second release has the fault too.

**Cause.** `reportRates` (publisher/rate_report.go) compares each rate with its own record of what it has reported, which a new lineage does not clear.
Its empty report then confirms whatever the restored ledger holds, until the rate changes by a tenth or the publisher restarts.

**Fix.** The publisher clears that record when its client has seen a new lineage, and reports every rate at the next tick. An issuer already compares its
audiences with the ledger's.

**Cost.** One report after a restore, and the method `GetRestoreCount` in the Go client.

**Test.** `TestPublisherReplacesTheRateOfARestoredBackup` in publisher.

# With a retention, a catch-up before rules 4 made the directory unreadable to the previous release

Status: fixed

**Found by** a tester of the ledger's storage, on real processes.

**Symptom.** Back on the third release, the node quarantined its snapshot and log.

**Cause.** A catch-up or restore compacted the history whenever a retention was set.

**Fix.** They compact only if the history ends under rules 4 or later. The sender states that in `TransferStep.machine_version`, so the part under
earlier rules does not fill the disk first.

**Cost.** With a sender of the fourth release, which does not state it, a replay from the genesis compacts only once it reaches rules 4.

**Test.** `TestCatchUpCreatesSegmentsOnlyForAHistoryThatEndsUnderRules4` in internal/ledger/machinestore.

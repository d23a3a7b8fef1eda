# After an outage, distant ledger nodes count every running relay as absent

Status: fixed

**Found by** a tester of the ledger, on real processes.

**Symptom.** Three nodes with a round trip of 300 ms were cut off from one another for 100 s. All relays were then absent for about 200 s. At 380 ms, 151 s stayed unpaid.

**Cause.** A node submitted one slot's report at a time, oldest first. The current slot, which alone ends an absence, waited behind up to 180 commits.

**Fix.** It submits all due reports concurrently. No rule changes.

**Cost.** A burst of up to 180 entries from each node after an outage.

**Test.** `TestBacklogDelaysNoReportOfTheCurrentSlot` in internal/ledger/node.

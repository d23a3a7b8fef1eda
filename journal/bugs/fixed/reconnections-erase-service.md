# Sixteen reconnections erase a relay's earlier service in a ledger outage

Status: fixed

**Found by** an independent test of a relay's paid and unpaid time.

**Promise.** A restart or partition costs an honest relay at most its pay for that time (P8).

**Symptom.** Two relays serve the first 40 s of a ledger outage. Then one restarts 20 times, and the other's connections are reset 20 times. They are down for 3.5 s and 4.7 s in all,
and lose the pay for 53 s and 56 s. With 10 such faults they lose 0 s and 2.2 s. The second release has the fault too.

**Cause** (read). Each `Attach` starts a service period, and `recordService` (internal/publishercore/service.go) kept the last 16, even if they adjoin.
`serviceMemory.update` (publisher/service_report.go) keeps earlier periods only for a relay that has left the route, so the service file loses them too.

The periods of relays that had left a route had a like bound of 64. The second release has the fault too.

**Fix.** Periods expire by time. While the ledger is current, each tick forgets those that ended before the earliest outage that a report may cover.
The latest 16, and 64 of former relays, stay as before, because a restored ledger's outage starts at the time of its backup. In the script the two relays then lost 0 s and 4.3 s.

**Rejected** (by reading). Merging adjoining periods: a fault longer than the redial delay leaves a gap between them.

**Cost.** The publisher's memory and reports grow with the reconnections in an outage, up to 4,096 periods (230 kB) for a relay of a stream. Each further
reconnection costs that relay its shortest period.

**Tests.** `TestReconnectionsEraseNoService`, `TestExpiryKeepsReportableAndLatestService` and `TestServiceBeyondTheBoundLosesItsShortestPeriod` in internal/publishercore.

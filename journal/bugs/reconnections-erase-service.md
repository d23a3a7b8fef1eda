# Sixteen reconnections erase a relay's earlier service in a ledger outage

Status: open

**Found by** an independent test of a relay's paid and unpaid time.

**Promise.** A restart or partition costs an honest relay at most its pay for that time (P8).

**Symptom.** Two relays serve the first 40 s of a ledger outage. Then one restarts 20 times, and the other's connections are reset 20 times. They are down for 3.5 s and 4.7 s in all,
and lose the pay for 53 s and 56 s. With 10 such faults they lose 0 s and 2.2 s. The second release has the fault too.

**Cause** (read). Each `Attach` starts a service period, and `recordService` (internal/publishercore/service.go) keeps the last `maxServicePeriods`, 16, even if they adjoin.
`serviceMemory.update` (publisher/service_report.go) keeps earlier periods only for a relay that has left the route, so the service file loses them too.

**Test.** test/reproductions/core/reconnections-erase-service.sh.

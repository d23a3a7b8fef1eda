# A ledger outage is unpaid if the stream closes just after it

Status: fixed

**Found by.** An independent test of the ledger, money and books.

**Promise.** Relays that served during a ledger outage are paid for it, and a stream that is closed just after an outage keeps its
deposit while a report is outstanding.

**Symptom.** Relays served three streams through an outage of 21 s, and the sponsor closed the streams after the first seal. Each stream
had been served for 24.5 s and paid for 3 s. When it closed 12 s later, all of the time was paid. A `publish` that reaches the end of its
input at that moment exits with 0 and loses the outage's pay too, and one that a standby supersedes during the outage loses its part.

**Cause.** `reportService` (publisher/service_report.go) reports only on a tick, every `T/20`, after the publisher has reconnected. `Close`
only saves the evidence. `publish` exits as soon as its one stream is closed, and cannot start again for a closed stream, so the report for which
[the ledger waits](outage-service-unpaid-after-position-ends.md) never comes. With the default epoch that window lasts up to 30 s.

**Fix.** `Close` reports once more if the ledger is reachable, and a stream that leaves the routes keeps its evidence up to that moment.

**What remains.** A publisher that ends while the ledger is down reports only at its next start from the same state directory.

**Cost.** `Close` can wait 5 s longer just after an outage.

**Test.** `TestCloseReportsTheServiceOfARecentOutage` in publisher.

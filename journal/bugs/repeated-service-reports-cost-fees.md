# After many reconnections in a ledger outage, a publisher's service reports exceed its free units

Status: open

**Found by** an independent test of the fix of [reconnections-erase-service](reconnections-erase-service.md), on real processes.

**Promise.** Each role has enough free units for honest use (docs/ledger-rules.md).

**Symptom.** A publisher has 30 streams on ten relays. Its connections are reset every second during a ledger outage of 80 s (`T` = 30 s). In the next two epochs it pays
633, 637 and 0 in fees in three runs, and none without the resets. The second release paid 345.
The relays' pay was correct in longer outages, also where the publisher had no balance.

**Cause** (read). `submitChangedService` (publisher/service_report.go) sends every record again if any has changed. `collectRoutedService` converts each period to network
time at every tick, so a period can differ by a millisecond. Since that fix a report can have more than 16 periods for a relay.

**Test.** test/reproductions/core/repeated-service-reports-cost-fees.sh shows it in some runs.

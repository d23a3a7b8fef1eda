# After many reconnections in a ledger outage, a publisher's service reports exceed its free units

Status: fixed

**Found by** an independent test of the fix of [reconnections-erase-service](reconnections-erase-service.md), on real processes.

**Promise.** Each role has enough free units for honest use (docs/ledger-rules.md).

**Symptom.** A publisher has 30 streams on ten relays. Its connections are reset every second during a ledger outage of 80 s (`T` = 30 s). In the next two epochs it pays
633, 637 and 0 in fees in three runs, and none without the resets. The second release paid 345.
The relays' pay was correct in longer outages, also where the publisher had no balance.

**Cause.** Each stream has its own periods, because its acknowledgements differ by milliseconds from another's. The script makes about 16,000 (estimated), of 23 bytes each, and an
epoch's free units hold 13,000.

**Attempt.** [Sending each period once](service-reports-exceed-free-fees.md) left fees of 260 in one run.

**Rejected on paper.** Any number of free units is exceeded by a longer outage. Merging periods pays a relay for its downtime. Dropping the shortest, or reporting only the time
that all streams share, takes an honest relay's pay. So can waiting for the next epoch's units, which a publisher without a balance does.

**Fixed** by merging periods after all, at the [resolution of all evidence](../../paid-time.md): the publisher widens each period to whole slots. Streams on one relay then share
their records, and a relay has at most one for two slots. That pays a relay for under a slot at each end of its downtime, half of what a sighting does.
`TestReconnectionsInAnOutageFitTheFreeFeeUnits` runs the workload above against the free units of a single stream. The former script, on real processes, then showed no fee in one run.

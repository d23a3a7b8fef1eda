# A relay that joins during a partition confirms a superseded run

Status: open

**Found by** the seeded property test of the data path.

**Symptom.** A partition leaves a publisher with two of five relays, and a standby takes over on the other three. One of those three is
then replaced by a relay on the first publisher's side, which gets its messages confirmed again. A subscriber that started in the standby's
run ignores them, and reports no gap. One that started earlier has reported a possible gap that covers them.

**Cause.** The majorities of two routes need not share a relay, and the new relay has never heard of the standby.

**Fixes considered; none was built.** Counting a new relay only once a majority of the previous route has acknowledged the run is safe, but a
stream that has lost that majority would never confirm again. Letting the remaining relays suffice only delays the loss until the third
replacement. A complete fix records each takeover on the ledger, which stops takeovers during its outages
([sequence-numbers](../sequence-numbers.md)).

**Test.** `TestRelayThatJoinsDuringAPartitionConfirmsNoSupersededRun` in internal/publishercore is an expected failure. The property test
replaces no relay during a partition.

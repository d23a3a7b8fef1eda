# A subscriber that starts beside a minority's standby misses confirmed messages without a gap

Status: fixed

Found by an independent test of the data path, and by an independent check of clients' histories
(`late_subscriber_hidden_run`).

**How it showed:** In a partition a standby started with a minority of the relays, and then a subscriber. The first publisher
had 100 more lines confirmed. The subscriber never learned of them.

**Cause:** A subscription took every earlier run as past, although a run may start without a majority.

**Fix:** Such a run has a minority ID, and a claim has a mark. A subscription that starts at either reports the earlier runs
as a possible gap.

**Rejected or wrong:** Starting an uncertain run when the majority returns. Its gap lies above the lost sequence numbers, and
never comes if the stream closes first.

**Cost:** One more heartbeat at an uncertain start, and one more generation when the majority returns.

**Test:** `start_in_minority_run` and `start_at_claim` of `TestStartScenarios` in internal/subscribercore;
`TestRunHasTheMinorityIDUntilAMajorityFollowsIt` in internal/publishercore.

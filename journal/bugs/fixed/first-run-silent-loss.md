# A subscription with no message yet loses a whole confirmed run without a gap

Status: fixed

Found by an independent test of the data path, and by an independent check of clients' histories
(`first_messages_silent_loss`).

**How it showed:** A subscriber waited on a new stream. It missed a run of 100 confirmed lines, through restarts of the
relays or a partition, and then took the next run's lines with no gap.

**Cause:** At head 0 every frame counted as contiguous, because every first run was marked uncertain.

**Fix:** A first run is certain when every relay is a witness of a stream without a run. A subscriber at head 0 reports any
other.

**Rejected or wrong:** Calling a first run certain when no relay shows a proof: relays with empty disks, or five new ones,
show none either.

**Cost:** A subscriber that waits for a stream's first message gets an uncertain gap if a relay is down then, or if the
publisher or a relay is of the second release.

**Test:** `first_run_is_hidden` of `TestStartScenarios` in internal/subscribercore;
`TestFirstRunIsCertainOnlyIfEveryRelayIsAWitness` in internal/publishercore; `TestHistoryWithoutFaultsHasNoGap` in
test/datapath.

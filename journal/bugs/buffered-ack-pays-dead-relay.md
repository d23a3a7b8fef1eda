# An Ack that a publisher reads after a pause pays a relay that was down during a ledger outage

Status: open

**Found by** an independent test of the fix of [paused-publisher-pays-dead-relay](paused-publisher-pays-dead-relay.md).

**Promise.** A relay is paid only for time that it served, also while the ledger is down.

**Symptom.** During a ledger outage the publishers are paused for 26 s. A relay crashes 1 s into the pause, and is down for 24 s. In two runs, 4 of 24 and 7 of 48 streams
paid it for all but 0.4 s. Without the pause, each of 48 streams left it unpaid for 22 to 24 s. The second release has the fault too, on 8 of 48 streams.

**Cause** (read). The relay's last `Ack` waits in the publisher's socket. `recordService` (internal/publishercore) ends the service period at the time when that `Ack` is read,
so the period includes the pause. Usually `retryFeed` runs first and ends the period. The earlier fix covers only the start of the next period.

**Not tried.** Starting a new period when the last evidence is older than the longest interval between two answers to a running publisher.

**Test.** test/reproductions/core/buffered-ack-pays-dead-relay.sh.

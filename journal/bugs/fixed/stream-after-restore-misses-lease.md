# A stream that is created after a restore can overlook a lost publisher's lease

Status: fixed

**Found by** reading. No run of real processes has shown the loss.

**Symptom.** A restore loses a stream, which is created again with the same ID and a lower `max_offline`. The lost stream's publisher, cut off from the ledger, could confirm messages at the new stream's relays after the restore's anonymous run had ended, so nobody got a gap.

**Cause.** The restored ledger gave out the lost IDs again. With the same ID, name and key, relays cannot tell the two streams apart.

**Fix.** Under rules 5 [a restore skips the IDs](../../restored-ids.md) that the lost history may have used. A relay that follows the restored ledger refuses the lost stream, so its publisher confirms nothing there.

**Cost.** Stream IDs jump by over a million. A backup of [earlier rules](../restore-of-earlier-rules-misses-lease.md) is restored as before.

**Test.** `TestStreamThatIsCreatedAfterARestoreHasAHigherIDThanEveryLostOne` in internal/ledger/state. It replaces an expected failure that asked for a longer anonymous run, which a stream with a new ID does not need.

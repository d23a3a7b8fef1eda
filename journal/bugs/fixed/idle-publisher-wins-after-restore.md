# After a restore, an idle publisher takes the stream back from its standby

Status: fixed

**Found by** the author of the [fix for a busy publisher](old-publisher-wins-after-restore.md), as its limit.

**Symptom.** A standby started while the ledger was down for a restore. The old publisher registered first when the ledger returned, and the standby stopped as superseded, with its messages unconfirmed.

**Cause.** A publisher learns of a provisional run only from the relays' answers to its own frames. Without one it did not give that run 5 s to register.

**Fix.** Before it registers after a restore, a publisher needs an answer of the last second from each relay that is not down. Otherwise it sends a heartbeat, and waits up to 1 s.

**Cost.** An idle stream registers about 250 ms later, after one more read. Waiting 5 s after every restore would have delayed all streams.

**Test.** `TestIdlePublisherLeavesTheStreamToItsStandbyAfterARestore` in internal/stream/publishercore.

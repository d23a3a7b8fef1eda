# After a restore, an idle publisher takes the stream back from its standby

Status: open

Known issue (Stalls and wrong reports): After a restore, an old publisher that has sent no frame since its standby's start can take the stream back.

**Found by** the author of the [fix for a busy publisher](fixed/old-publisher-wins-after-restore.md), as its limit.

**Promise.** A stream belongs to the publisher that started last.

**Effect.** A standby starts while the ledger is down for a restore. The old publisher registers first when the ledger returns, and the standby stops as superseded, with its messages unconfirmed.

**Cause.** A publisher learns of a provisional run only from the relays' answers to its own frames. Without one it does not give that run 5 s to register.

**Tried.** Nothing yet. Waiting after every restore would cover it, and delay every stream's registration.

**Test.** `TestIdlePublisherLeavesTheStreamToItsStandbyAfterARestore` in internal/stream/publishercore, an expected failure.

# After a restore, the old publisher takes the stream back from its standby

Status: fixed

**Found by** an independent run of test/robustness, seed 51002. A standby started while the ledger was down for a restore, and subscribers got its lines. When the ledger returned, the old
publisher registered again first, and the standby exited as superseded. Subscribers were told of a possible gap.

**Cause.** A running publisher gives a provisional run 5 s to register before it numbers above it. Its registration after a restore skipped that wait.

**Fix.** Both wait in the same way.

**Limit.** An old publisher that has sent no frame since the standby's start did not know of it, until [a later fix](idle-publisher-wins-after-restore.md).

**Test.** `TestProvisionalStandbyRegistersFirstAfterARestore` in internal/stream/publishercore fails without the fix.

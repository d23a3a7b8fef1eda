# `ledger repair` cannot read past an unreadable block of its source

Status: fixed

**Found by** reading the code, in an independent test of the operator's tools.

**Symptom.** One block of the source fails with `EIO`. The repair reports "no intact copy" of a later record, which is intact.

**Cause.** The source was read sequentially, and a failed read does not advance. Only [`ledger salvage`](unreadable-block-stops-salvage.md) skipped such blocks.

**Fix.** The repair uses the same reader, which returns zeros for such a block and logs it.

**Cost.** The source is read one block at a time.

**Test.** `TestRepairReadsPastAnUnreadableBlockOfItsSource` in internal/ledger/node.

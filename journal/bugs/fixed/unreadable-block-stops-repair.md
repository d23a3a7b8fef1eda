# `ledger repair` cannot rewrite a record in an unreadable block

Status: fixed

**Found by.** An independent test of the operator's tools, on real processes.

**Symptom.** One block of `history/records` read as `EIO` on Btrfs. A repair from a complete backup failed with the same
error on its first write.

**Cause.** The kernel reads a block before it changes a part of it. The repair wrote one frame at a time. The scrub's
writes of offsets and hashes, and the appends after a restart, had the same fault.

**Fix.** Every write of the history store that fails with `EIO` replaces the unreadable blocks at its two ends with
zeros, and is repeated once. Whatever else those blocks held was lost already, and is repaired like any damage.

**Cost.** None.

**Test.** `TestUnreadableBlockIsRepaired` in internal/ledger/historystore.

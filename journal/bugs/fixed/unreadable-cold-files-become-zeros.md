# A passing read error on the cold volume made every node replace old history with zeros

Status: fixed

**Found by** a tester of the ledger's storage, on real processes.

**Symptom.** The files of a shared cold volume were unreadable for a while, and the nodes restarted one at a time. Afterwards each held 128 KiB of
records and then zeros in segment 0, and no export worked, although every cold file was intact.

**Cause.** To store a repair, the node expanded the segment, took each unreadable block for zeros, and dropped the stub of the good file. Replays and
repairs of hashes used the same code.

**Fix.** A write to a compressed segment goes to a prefix file, and the compressed form serves the rest until the prefix is whole; see
[read-errors](../../read-errors.md).

**Cost.** A new kind of file, which an earlier release ignores. Damage behind an unreadable part of the same segment is repaired only after that part.

**Test.** `TestPartialRepairOfAnUnreadableSegmentLosesNothing`, `TestRandomReadErrorsLoseNothing` and `TestRecreatedColdDirectoryIsRefilled` in
internal/ledger/historystore; the simulation's check "intact copy".

# `ledger repair` cannot read past a damaged block of a backup

Status: fixed

**Found by** an independent test of the fix of [unreadable-source-stops-repair](unreadable-source-stops-repair.md), on real processes.

**Symptom.** One block of a backup reads as `EIO`, 1 MB before the record that the node lacks. The repair exits with 1 and reports "no intact copy" of that record, which is intact.
An export fails alike if the block is its first. Any other block of an export, and any block of `history/records`, is skipped. The repair changes nothing when it fails.

**Cause** (read). The reader returns zeros for the block. A backup's chunks have chained checksums, and `SnapshotReader` (internal/ledger/replica/storage) stops for good at the first wrong one.
Without its header, `openFrames` (internal/ledger/node/offline.go) takes an export or a backup for a `history/records` file, and so reads at the wrong offset.

**Fix.** The repair reads a backup's chunks at their fixed positions, without their checksums; each record has its own, and nothing is written unless the result has the snapshot's root.
The size of a damaged backup header follows from the last chunk's length. If the state or an export's header is damaged, the repair finds the records by searching for some that the node still holds.

**Cost.** That search reads the node's intact records once more, also for a `history/records` source.

**Limit.** A source with a damaged header or state cannot repair a node whose record 0 is damaged too, because nothing is left to search for.

**Test.** `TestRepairReadsPastAnyBlockBeforeTheNeededRecords` in internal/ledger/node. The reproduction on Btrfs passes.

# `ledger repair` cannot rewrite a record in an unreadable block

Status: open

Found by an independent test of the operator's tools.

**Promise:** `ledger repair` rewrites a stopped node's damaged records from a backup.

**How it showed:** one stored byte of `history/records` changed on Btrfs, which reports it as `EIO`, as ZFS and a bad sector
do. With a complete backup, `ledger repair` exited with `write .../history/records: input/output error`. A running node
repairs the same damage from a peer, but the guide prescribes this command for the case that no peer has the record.

**Cause:** `RepairFromCopy` in internal/ledger/historystore/repair_offline.go writes one frame at a time. The kernel must read a
page before it changes a part of it, and that read fails. A peer's answer is long enough to cover the whole page.

**Script:** `test/reproductions/tools/unreadable-block-stops-repair.sh`. `CONTROL=1` changes the byte on ext4, and the repair succeeds.

# One unreadable block keeps a ledger node from ever starting

Status: fixed

**Found by.** An independent test of the operator's tools, on real processes.

**Symptom.** One stored byte of a follower's log or snapshot changed on Btrfs, which reports a bad checksum as `EIO`, as
ZFS and a bad sector do. The node exited at every start, although both peers were healthy.

**Cause.** Only a short read or a wrong checksum counted as damage. Every other read error was fatal.

**Fix.** `EIO` counts as damage too, so the node keeps the log's earlier records or quarantines the snapshot, and
catches up.

**Cost.** A transient `EIO` on a disk that then accepts writes drops the rest of that node's log, and counts as one lost
disk.

**Reversed** by [read-error-discards-intact-files](read-error-discards-intact-files.md), because of that cost: a passing error on a majority lost the ledger. The node
now refuses to start, and its message says how to continue.

**Test.** `TestUnreadableFileFailsTheStartAndLosesNothing` in internal/ledger/replica/storage.

# One unreadable block in `archive/` keeps a ledger node from ever starting

Status: fixed

**Found by** an independent test of the operator's tools, on real processes.

**Symptom.** One stored byte in the last block of an archive table changes on Btrfs, which reports that as `EIO`, like a bad sector. The node exits at
every start with "could not read footer", although docs/replication.md says that it rebuilds a damaged archive. Commit a889453 rebuilds it.

With the block in the middle of a table, the node stays ready and logs nothing, and the queries that need the block fail on it, also after restarts.
The same byte, changed through the file, causes a rebuild.

**Cause** (read). Since [full-disk-hangs-rebuild](full-disk-hangs-rebuild.md), `reportBackgroundError` makes every error but Pebble's corruption fatal, and
`archive.Open` removes nothing after a fatal error. `getValue` and `scan` return an `EIO` without marking the archive as damaged.
[unreadable-block-stops-node](unreadable-block-stops-node.md) covered only the log and the snapshot.

**Fix.** The archive's file system turns a table read's `EIO` into Pebble's corruption error, and marks the archive as damaged. That covers queries, the indexer and background work in one place.
As for a wrong checksum, a running node exits, and its next start rebuilds the archive.

**Cost.** A transient `EIO` caused a restart and a rebuild. Since [read-error-discards-intact-files](read-error-discards-intact-files.md) the next start repeats the read first.

**Test.** `TestArchiveWithAnUnreadableBlockIsRebuilt` in internal/ledger/archive fails each read in turn.

# One unreadable block keeps a ledger node from ever starting

Status: open

Found by an independent test of the operator's tools.

**Promise:** after a corrupt directory on a minority, starting the node is enough. It keeps a corrupt log's good records,
and quarantines a corrupt snapshot.

**How it showed:** one stored byte of a follower's log changed on Btrfs, which reports a bad checksum as `EIO`, as ZFS and a
bad sector do. The node exited at each of three starts with `read record at offset 4041: ... input/output error`, although
both peers were healthy and the volume was writable. A block of the snapshot did the same. `ledger repair` advised starting
the node or `ledger salvage`, which failed too.

**Cause:** `wrapReadError` in internal/ledger/replica/storage/record.go turns only a short read into `ErrCorrupt`, so `Read`
and `Load` return `EIO` as fatal, and neither truncate the log nor quarantine the snapshot.

**Script:** `test/reproductions/tools/unreadable-block-stops-node.sh`. `CONTROL=1` changes the byte on ext4, and the node recovers.

# One unreadable block makes `ledger salvage` recover nothing

Status: open

Found by an independent test of the operator's tools.

**Promise:** `ledger salvage` makes a backup from a stopped node's surviving directory.

**How it showed:** two of three directories were lost. In the third, one stored byte of `history/hashes` changed on Btrfs,
which reports it as `EIO`, as ZFS and a bad sector do. The snapshot, the log and the records were intact, and held 150
acknowledged transfers. `ledger salvage` exited with `copy .../history/hashes: input/output error` and wrote no file. An
unreadable block of the log or the snapshot did the same, although the history held their records. Commit a889453 passes
the script.

**Cause:** `SalvageDirectory` in internal/ledger/node/offline.go copies every file with `os.CopyFS`, which stops at the first
read error. That includes files that salvage recomputes or never reads, such as those in `replica/quarantine/`.

**Script:** `test/reproductions/tools/unreadable-block-stops-salvage.sh`. `CONTROL=1` changes the byte on ext4, and nothing is lost.

# A backup cannot be written to a USB disk

Status: open

Found by an independent test of the operator's tools.

**Promise:** `ledger backup`, `export` and `ledger salvage` create the file that `--out` names.

**How it showed:** on a writable exFAT volume each command wrote its whole output, deleted it, and exited with 1:
`link volume/.ledger.backup.6NZITEEHDCWC volume/ledger.backup: operation not permitted`.

**Cause:** `StreamNewFile` in internal/durable/file.go names the finished file with `os.Link`, and has no alternative for a
file system without hard links. By reading, `key generate` and `genesis create` fail in the same way.

**Script:** `test/reproductions/tools/backup-needs-hard-links.sh`. `CONTROL=1` writes to the local disk.

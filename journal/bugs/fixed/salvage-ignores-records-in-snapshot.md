# `ledger salvage` refuses a directory that holds every record, and its advice loses them

Status: fixed

**Found by.** An independent test of the operator's tools, on real processes.

**Promise.** `ledger salvage` makes a backup of everything that a stopped node's directory holds.

**Symptom.** The only surviving node had joined by a transfer, and had one altered byte in `history/records`. Salvage
failed with "the history is damaged". Of the two steps that the error names, `ledger repair` failed on the older backup, and
moving `replica` away gave a ledger with 13 of 41 acknowledged transfers. A node starts from such a directory with every
record, and the second release salvages it in full. No disk fault is needed: a SIGKILL while a node copies a received
snapshot into `history/` gives the same error.

**Cause.** A received snapshot contains all of its records, and `Machine.Restore` rewrites the history from it. Since the fix
of [repair-discards-log](repair-discards-log.md), `SalvageDirectory` first requires `history/records` alone to match the
snapshot's tree. After a restore every node but one has such a snapshot, until its next own one. The way out, which nothing
mentions, is `ledger repair` with `replica/snapshot-*` as the file.

**Fix.** Salvage requires intact records in `history/` only if the snapshot does not hold them. A `ledger repair` that fails on
such a directory says that it needs none.

**Cost.** None.

**Test.** `TestSalvageTakesDamagedRecordsFromAReceivedSnapshot` in internal/ledger/node.

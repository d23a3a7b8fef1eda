# One node without its cold volume failed `ledger backup --out`

Status: fixed

**Found by** a tester of the operators' tools, on real processes.

**Symptom.** Half of the backups ended after 1.3 MB, although two nodes held everything.

**Cause.** A backup starts with the state, and a client fails over only before the first byte.

**Fix.** A node checks its cold directory before it starts a backup or a whole export.

**Cost.** Single unreadable files in a directory that exists still end a download, if no peer repairs them within 10 s.

**Test.** `TestNodeWithoutItsColdDirectoryRefusesABackupBeforeItReadsARecord` in internal/ledger/node.

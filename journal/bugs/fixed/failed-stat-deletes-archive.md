# A failed stat at a start deleted the intact archive

Status: fixed

**Found by** a tester of the operator's tools, who failed each file's calls in turn on a real node.

**Symptom.** One `stat` of a table failed with `ESTALE`, and the node removed `archive/` and rebuilt it. So did a failed listing of the directory, or a failed
open of its lock. A rebuild reads the whole history, and the node answers no history query meanwhile.

**Cause.** `archive.Open` kept the archive after a failed open or read of a file, and after `EIO` from any other call. Every other error counted as damage.

**Fix.** No error of a system call causes a rebuild, except a missing file, and a [read that fails at two starts](read-error-discards-intact-files.md).

**Cost.** A node whose `stat`, listing or lock keeps failing does not start. Its error says to delete the directory.

**Test.** `TestFailedSystemCallKeepsTheArchive` in internal/ledger/archive, and `tools/failed-stat-deletes-archive` in test/reproductions, which needs strace.

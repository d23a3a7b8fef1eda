# A backup cannot be written to a USB disk

Status: fixed

**Found by.** An independent test of the operator's tools, on real processes.

**Symptom.** On an exFAT volume, `ledger backup`, `export` and `ledger salvage` wrote their whole output, deleted it,
and failed with `link ...: operation not permitted`.

**Cause.** A finished file got its name through a hard link, which never replaces another file, and which such a file
system lacks.

**Fix.** If the link is not permitted or not supported, the name is created exclusively and the finished file is renamed
over it.

**Cost.** On such a file system, a crash between those two calls leaves an empty file.

**Test.** `TestNewFileNeedsNoHardLinkAndReplacesNothing` in internal/durable.

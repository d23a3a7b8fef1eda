# A full disk during an archive rebuild hangs the node, which still says `ready`

Status: fixed

**Found by.** An independent test of the operator's tools, on real processes.

**Symptom.** A node rebuilt `archive/` for 600,000 transfers with 8 MiB free. It neither exited nor stopped on SIGTERM,
and `/readyz` still said `ready`.

**Cause.** Pebble repeats a failed flush, and stalls writes meanwhile. The indexer was stalled in such a write, and only
the indexer read the channel of background errors.

**Fix.** A background error other than corruption ends every call that waits for Pebble. The node also reports that it
is not ready once it stops serving.

**Cost.** None.

**Test.** `TestFullDiskEndsARebuild` in internal/ledger/archive.

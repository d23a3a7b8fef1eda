# A hung cold volume stopped compression and the disk metrics without an alert

Status: fixed

**Found by** a tester of the operators' tools, on real processes.

**Symptom.** `compaction_failing` stayed 0, no segment was compressed, and SIGTERM had no effect.

**Cause.** One loop does all of that, and it blocked in a call to the volume, as did the scrub.

**Fix.** That of [hung-cold-volume-blocks-catch-up](hung-cold-volume-blocks-catch-up.md).

**Cost.** A stop can wait up to a minute for a write that hangs.

**Test.** `TestNodeWithAHungColdVolumeCatchesUpAndStops` in internal/ledger/node.

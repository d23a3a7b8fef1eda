# One unreadable block makes `ledger salvage` recover nothing

Status: fixed

**Found by.** An independent test of the operator's tools, on real processes. The fix of
[salvage-needs-writable-disk](salvage-needs-writable-disk.md) had caused it.

**Symptom.** One block of `history/hashes` in the only surviving directory read as `EIO`. The salvage wrote no file,
although the snapshot, the log and the records were intact.

**Cause.** The temporary copy was made with `os.CopyFS`, which stops at the first read error.

**Fix.** The copy has zeros for each unreadable block, and omits `quarantine/`. Salvage then rebuilds the copy's offsets
and hashes before it loads the snapshot; damage to those used to make it drop the log. If a record under the snapshot is
damaged or missing, it fails and names both ways on, where a missing end used to give a shorter history and exit code 0.

**Cost.** Three more passes over the history.

**Test.** `TestCopyLosesOnlyTheUnreadableBlock` and `TestSalvageNeedsNoIndexOfTheHistoryToReachTheLog` in
internal/ledger/node.

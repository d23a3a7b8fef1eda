# One damaged record keeps an upgraded node from starting

Status: fixed

**Found by.** An independent test of the operator's tools, on real processes.

**Promise.** After damage to a minority's directory, starting the node is enough, and it fetches a damaged record from a peer.

**Symptom.** A node that was upgraded from the second release had one altered byte in the last record that its snapshot
covers. At every start it waited 10 s and exited with "history is damaged and awaits repair". The second release starts on
the same damage and repairs it. The exposure ends with the node's next snapshot, at the latest at `activate-rules`.

**Cause.** For a snapshot of the second release, `recoverDeferredFees` reads the last records inside `Machine.Restore`. The read
waits for the scrubber, which starts later, and its error is not `ErrCorruptState`, so the files are not quarantined either.
By the code, damage to any record does the same when the snapshot follows a repeated request, because the whole history is
then replayed.

**Fix.** No record is read unless the snapshot remembers a repeated request, so the scrubber repairs the damage as usual. If
it does remember one and a needed record is damaged, the node quarantines its files and fetches the state from a peer.

**Rejected options.** Starting as if no fee were deferred: the node would compute other records than its peers, and exit.

**Cost.** In the second case one start takes 10 s longer, and the node counts as one that has lost data until the transfer ends.

**Test.** `TestDamagedRecordBelowASnapshotOfTheSecondRelease` in internal/ledger/machine/durable.

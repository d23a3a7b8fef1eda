# Nodes that started before their cold volume was mounted discarded their logs

Status: fixed

**Found by** a tester of the ledger's storage, on real processes.

**Symptom.** With a retention shorter than the interval of snapshots, every node moved its intact log and snapshot to `quarantine/`, and the ledger
stayed down.

**Cause.** The snapshot's last record had moved to the cold directory, and `Rewind` took any read error for corruption.

**Fix.** A read error fails the start and changes nothing. A node also saves a snapshot whenever its last one is older than the retention, before it
moves segments, so a start needs no cold file.

**Wrong guess.** Keeping the snapshot's segments local, without a new snapshot, would keep an idle ledger's segments from moving for hours.

**Cost.** A node with a retention saves one more snapshot after each start, and one in each retention period.

**Test.** `TestNodesStartWithoutTheirColdDirectories` in internal/ledger/node, `TestLocalSnapshotWithAnUnreadableHistoryIsNotCorrupt` in
internal/ledger/machinestore.

# The history checker's workload avoided three hard moments

Status: fixed

**Found by.** A review of the checks' history.

**Symptom.** A publisher's old disk always held its routes, no stream carried traffic during an upgrade, and the recorded clients
paused throughout a restore that loses records. Only 4 of the 12 planted bugs had run since the checks last changed.

**Fix.** A publisher starts on an empty disk while the whole ledger is down, and must deliver every line afterwards. A fourth
scenario, `live_upgrade`, replaces the second release in the ledger, the relays, the sponsor and the publishers while the streams
flow. Clients resume as soon as the nodes of a lossy restore are killed. A full run fails if it omits one of these faults.

**Limit.** Clients still pause from the backup until that kill, so the restore loses one known transfer. The upgrade from the first
release still has no traffic, because its wire version differs.

**Cost.** A full run has four networks instead of three.

**Test.** `make robustness-mutations` plants the bugs in the product, and all 12 are caught.

**Result.** The new faults gave no violation of their own in 4 networks. One planted bug, an acknowledgement before replication, escaped
`minority` in two runs of two. The cut-off leader answered no writer, and the majority had caught up with its rounds by the next read. The
check now also rejects a round whose time lies within the partition, and finds the bug in both records.

**Independent check.** The empty disk and the live upgrade are in the code and among the required faults. The clause on a lossy restore is only
partly met, as the limit says. The 12 patches still apply to the product; their runs were not repeated.

# After `ledger salvage` as root, a node whose lock file was missing cannot start

Status: fixed

**Found by** an independent test of the operator's tools, on real processes.

**Promise.** `ledger salvage` only reads the directory.

**Symptom.** The file `lock` of a stopped node had been deleted. Root salvaged the directory, and the node, which runs as another user, then exited with `lock: permission denied`.

**Cause** (read). `lockForReading` (internal/ledger/node/offline.go) creates a missing lock file, which then belongs to root. The [fix for `init`, `restore` and `repair`](init-as-root-locks-out-the-node.md) does not cover salvage.

**Fix.** Salvage takes no lock if the file is missing, as it already did on a read-only disk.

**Cost.** A node can then be started while salvage copies its directory.

**Test.** `TestSalvageCreatesNoLockFile` in internal/ledger/node. The reproduction passed on real processes.

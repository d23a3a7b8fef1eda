# After `ledger init` as root, the node cannot open its directory

Status: fixed

**Found by.** An independent test of the ledger's clocks, disks and restores, on real processes.

**Symptom.** After `ledger init` as root in the service user's data directory, the node exited with `lock: permission
denied`.

**Cause.** The new files belonged to root, and were private. `ledger restore` and `ledger repair` created such files
too.

**Fix.** When root runs one of the three, it gives the node's files to the owner of the data directory.

**Rejected options.** Refusing a directory of another user would break a node that itself runs as root on such a volume.

**Cost.** None.

**Test.** `TestInitLeavesItsFilesToTheOwnerOfTheDirectory` in internal/ledger/node. It shows the fault only when it runs
as root.

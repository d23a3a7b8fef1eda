# The guide's restore as root still locks out the service user

Status: fixed

**Found by.** An independent test of the operator's tools, on real processes.

**Promise.** After the steps of "Salvage and restore" the voters start.

**Symptom.** Step 2 moves the data directory away, so `ledger restore` creates it. If root runs the command, the node then
exits with `lock: permission denied` until someone changes the owner. It was not run under systemd, whose `StateDirectory`
should correct the owner.

**Cause.** The fix of [init-as-root-locks-out-the-node](init-as-root-locks-out-the-node.md) gives the files to the owner of
the data directory, which is root when the command has created it. The owner of the node key or of the parent is not used.

**Fix.** When root runs `ledger init` or `ledger restore`, each directory that it creates goes to the owner of the node key or,
if that is root or no key is set, to the owner of the existing ancestor.

**Cost.** None.

**Test.** `TestDirectoriesThatInitAndRestoreCreateBelongToTheNodesUser` in internal/cli. It shows the fault only when it runs as root.

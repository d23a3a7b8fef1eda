# After a restore on new addresses, clients replace `members` with the dead addresses

Status: fixed

**Found by.** An independent test of the ledger's clocks, disks and restores, on real processes.

**Symptom.** The ledger was restored with its node keys on other addresses, which `members` listed everywhere. `ledger
status` showed every node as unreachable, and a running relay became absent and was accused.

**Cause.** Nodes let `members` override the recorded addresses, but a client replaced it with the ledger's list at its
first answer.

**Fix.** A client keeps the configured entry of each member with the same ID and node key. The ledger never changes a
member's address, so the recorded one is never newer.

**Cost.** None.

**Test.** `TestConfiguredAddressOutlastsTheLedgersMemberList` in client.

# Without its cold directory a node could not prove the latest payment

Status: fixed

**Found by** a tester of the ledger's storage, on real processes.

**Symptom.** After a restart without the cold volume, `payment prove` for the last epoch timed out.

**Cause.** Every proof read the deals of the beacon's keys back to the genesis.

**Fix.** The file `key-chain` keeps each link that a proof has needed, and is verified when it is loaded. A node with a retention proves a round of
each new key before it moves segments.

**Cost.** One small file. A table in the archive would have forced a rebuild.

**Test.** `TestCachedKeyChainNeedsNoOldRecord` in verifier, `TestNodesStartWithoutTheirColdDirectories` in internal/ledger/node.

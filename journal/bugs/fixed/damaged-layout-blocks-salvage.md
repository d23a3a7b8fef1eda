# A damaged layout file kept a directory from being salvaged or repaired

Status: fixed

**Found by** a tester of the ledger's storage, on real processes.

**Symptom.** With a bad sector in `history/layout-*`, `ledger salvage` asked for a directory whose name was 100 zero bytes, although every record was intact.

**Cause.** The offline commands need no key file, so they take the name of the node's cold subdirectory from that file. No setting could replace it.

**Fix.** If the recorded path ends with no public key, `cold_directory` must name the subdirectory itself, and the error says so.
A search of the volume was rejected: it could select another node's copy, which a repair would record.

**Cost.** One more step for the operator, in this case only.

**Test.** `TestSalvageTakesTheSubdirectoryThatADamagedLayoutDoesNotName` in internal/ledger/node.

# `ledger salvage` and `ledger repair` ignored `cold_directory`

Status: fixed

**Found by** a tester of the operators' tools, on real processes.

**Symptom.** A cold volume at another path could not be salvaged.

**Cause.** Both commands used the path in the layout file.

**Fix.** They take the setting. The node's subdirectory is the last element of the recorded path, so they still need no key file.

**Cost.** None.

**Test.** `TestSalvageReadsTheColdDirectoryAtItsNewPath` in internal/ledger/node.

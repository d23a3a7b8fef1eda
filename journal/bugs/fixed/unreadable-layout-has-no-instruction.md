# An unreadable layout file stopped a node with an error that the manual did not list

Status: fixed

**Found by** a tester of the ledger's storage, on real processes with EIO on each file of a data directory in turn.

**Symptom.** The node exited with "open history", and neither the error nor the manual gave a way back.

**Cause.** The replica adds "read failed" and the instruction, and the history opens before the replica starts.

**Fix.** That error has them too. The file holds only the node's settings, so it can be moved away.

**Cost.** None.

**Test.** `TestDocumentedRecoveryFromEachUnreadableFile` in internal/ledger/node, which also follows the manual for the log, the snapshot and the three files of the history.

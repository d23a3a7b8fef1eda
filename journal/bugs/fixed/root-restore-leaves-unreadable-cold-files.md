# A restore by root left cold files that the node could not read

Status: fixed

**Found by** a tester of the operators' tools, on real processes.

**Symptom.** Under umask 027 the restore succeeded, and the ledger stayed down.

**Cause.** Only the files in the data directory were given to the node's user.

**Fix.** Root's files in the node's cold directory are too.

**Cost.** None.

**Test.** `TestOnlyTheCallersColdFilesChangeOwner` in internal/ledger/node covers the selection of the files; the change of owner needs root.

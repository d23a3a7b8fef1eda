# A clean restart deleted the node's archive

Status: fixed

**Found by** a tester of the ledger's storage, on real processes.

**Symptom.** A node whose replay of the log lasted over a second logged "rebuilding the archive, which does not match the history".

**Cause.** The offer of a signed state waited for the archive without a read barrier, and the archive took the history that was still being replayed
for another one.

**Fix.** `waitForArchive` passes the barrier itself, for every caller.

**Cost.** One more barrier for each offered state.

**Test.** `TestArchiveIsNotMatchedBeforeTheBarrier` in internal/ledger/node.

# After a change of the ledger's size, `export --since` missed a state that a majority had signed

Status: fixed

**Found by** a tester of the ledger's storage, on real processes.

**Symptom.** After growth from 3 to 5 members, with one founder stopped, a state that two founders held was "not found".

**Cause.** The client required a majority of the present members, and the node one of that time's.

**Fix.** The client offers each state that two members attest, newest first, and goes on after a refusal. Only the node counts the majority.

**Cost.** A state of a time with a single member is not found once the ledger has grown: one member could otherwise name a state that no other serves,
and stall the search.

**Test.** `TestExportStartsAtAStateOfASmallerLedger` in internal/ledger/node.

# A node whose cold volume hung never caught up

Status: fixed

**Found by** a tester of the operators' tools, on real processes.

**Symptom.** It stayed `recovering`, and refused each transfer with "another one is running".

**Cause.** The catch-up compacts the history, which waited for the volume without a timeout.

**Fix.** Each call to the cold volume has a timeout of 5 s, or a minute for a write or a sync. While a call that has timed out has not returned, every
other fails at once. A hung volume then behaves like a missing one.

**Cost.** A volume that takes over 5 s for every read is unusable. Each call costs a goroutine and a copy of its buffer.

**Test.** `TestNodeWithAHungColdVolumeCatchesUpAndStops` in internal/ledger/node.

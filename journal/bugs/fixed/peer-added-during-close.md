# A stopping ledger node races with a change of its peers

Status: fixed

**Found by.** The race detector, in the tests that stop a node while it learns of newer members.

**Symptom.** A report of a data race in `Transport.Close`. `sync.WaitGroup` may panic on such use, during the stop.

**Cause.** The replica closes the transport before its core's goroutine ends, which could still start the connection to a new peer.

**Fix.** `SetPeers` has no effect once `Close` has begun.

**Cost.** None.

**Test.** `TestClosedTransportAddsNoPeer` in internal/ledger/replica/peer.

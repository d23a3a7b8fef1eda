# A partition of the ledger for over two epochs leaves served time unpaid

Status: fixed

**Found by** a tester of the ledger, on real processes.

**Symptom.** The ledger reached no relay or publisher for 2.8 epochs, while the stream flowed. It paid 426,000 of 500,000.

**Cause.** A shared outage is listed in pieces of half an epoch. The first ones expired while the publisher was still cut off.

**Fix.** Under rules 5 [pay has its own outages](../../sighting-outages.md), and their rounds count toward the expiry of no piece.

**Cost.** A stream that closes in an outage waits longer for the refund of its unpaid time.

**Test.** `TestLongPartitionIsPaid`, and "served time is paid" of `TestRandomHistoriesKeepThePromisesOfPay`, in internal/ledger/state.

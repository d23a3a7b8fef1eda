# A second run stays hidden after the partition if the stream was closed during it

Status: open

**Found by** an independent test of the delivery.

**Promise.** A confirmed message reaches a subscriber, or lies in a reported gap. After a move during a partition there is "a `GapError` after the partition" (docs/subscriber.md).

**Symptom.** A stream moves during a partition, and each side confirms a run. A subscriber of the standby's run is paused, and the stream is closed. The old majority
reaches the ledger before it reaches the other relays. The subscriber resumes 20 s after the partition, and ends without the old side's confirmed line and without a gap.
If the stream is closed after the partition, or every path heals at once, it reports the gap. A clean restart of the old majority as the partition ended hid the run in one of two runs.

The [argument of impossibility](lasting-partition-hides-second-run.md) does not cover this: two honest relays of the last route have the line, and the subscriber reaches both.

**Cause** (read, not traced). A closed stream has no peers in `listCurrentPeers` (internal/relay/proof_exchange.go), so no proofs are exchanged. The subscriber asks each
relay for its end, and those two answer with the hidden run's signed head. `isEndProven` (internal/subscribercore/end.go) only leaves them out of its count, and the other three
prove the end. That head never reaches `acceptBranch`.

**Not fixed.** Nothing was tried.

**Test.** test/reproductions/clients/closure-hides-second-run.sh.

# A second run stays hidden after the partition if the stream was closed during it

Status: fixed

**Found by** an independent test of the delivery.

**Promise.** A confirmed message reaches a subscriber, or lies in a reported gap. After a move during a partition there is "a `GapError` after the partition" (docs/subscriber.md).

**Symptom.** A stream moves during a partition, and each side confirms a run. A subscriber of the standby's run is paused, and the stream is closed. The old majority
reaches the ledger before it reaches the other relays. The subscriber resumes 20 s after the partition, and ends without the old side's confirmed line and without a gap.
If the stream is closed after the partition, or every path heals at once, it reports the gap. A clean restart of the old majority as the partition ended hid the run in one of two runs.

The [argument of impossibility](lasting-partition-hides-second-run.md) does not cover this: two honest relays of the last route have the line, and the subscriber reaches both.

**Cause.** A closed stream has no peers in `listCurrentPeers` (internal/relay/proof_exchange.go), so no proofs are exchanged. The subscriber asks each
relay for its end, and those two answer with the hidden run's signed head. `isEndProven` (internal/subscribercore/end.go) only leaves them out of its count, and the other three
prove the end. That head never reaches `acceptBranch`.

**Fix.** A relay's last answer has all its branches, and both subscribers check those and its head. A restarted relay answers from its run file, which keeps a
closed stream's record for the retention time. A relay that has missed the last route exchanges with the peers that it knows, because subscribers may not ask it.
Under rules 3 it [asks the ledger for the last relays](lasting-partition-hides-second-run.md) instead.

**Considered on paper.** An exchange after every closure takes n² dials for each stream, and ends after most subscriptions have.

**Cost.** A subscription that began while a superseded publisher still reached a minority gets a possible gap at the closure, also without a move. Each relay makes one
more ledger query for a closed stream.

**Test.** The scenarios `branch_is_a_last_head` and `branch_of_a_restarted_relay_at_the_end` of both subscribers; `TestClosedStreamShowsItsBranchesAlsoAfterRestarts` and
`TestRelayThatMissedTheLastRouteShowsItsRunToItsKnownPeers` in internal/relay. On real processes the gap also came after three restarts of the old majority.

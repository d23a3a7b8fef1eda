# A relay that has restarted no longer announces a second run

Status: fixed

**Found by** an independent test of the delivery.

**Promise.** A confirmed message is delivered or reported as a gap. If a stream moves during a partition and each side confirms a run, the gap follows the
partition (docs/subscriber.md).

**Symptom.** After such a partition the relays exchange their proofs, while one subscriber is cut off from them. They then restart one at a time, with SIGTERM and
on their own directories. The subscriber reconnects and continues, but neither receives the other run's confirmed line nor reports a gap, and exits with 0.
Without the restarts it reports the gap. So it did when only its primary restarted.

**Cause.** The run file stores the branches, but not that they were announced. `restoreStreamLocked` (internal/relay/run_file.go) adds them with a zero `announceAt`, and
requests an exchange only if one was unfinished or the route has changed. `queueBranchProofs` therefore sends none until the next move.

**Fix.** A restarted relay announces every stored branch.

**Cost.** That includes a superseded run without a move, so a subscription that began while it was still publishing can get a possible gap.

**Test.** `TestRestartedRelayAnnouncesItsBranchesAgain` in internal/relay.

# A node that returns to the second release exits if its last snapshot came from a peer

Status: fixed

**Found by.** An independent test of the ledger and the commands.

**Symptom.** Under rules 2, a wiped, upgraded node rejoined while a payment was repeated under its request key. After its rollback, with no further requests,
it exited with "this node's history differs from the majority's", in 3 of 3 runs. docs/ledger-administrator.md allows that rollback.

**Cause.** After [old-node-diverges-after-snapshot](old-node-diverges-after-snapshot.md), `canRestoreState` still sends an upgraded peer a snapshot with deferred fees.
That peer keeps it as its own until the next local snapshot is due, and the second release ignores those fees.

**Fix.** Until the activation of rules 3, a transfer to an upgraded peer also waits for a state that the second release can restore. That wait ends after 5 s, because
the next entry may need the peer. A node that loads a snapshot with deferred fees, from a peer or at its start, replaces it at the next state without them.

**Cost.** Such a transfer starts up to a round later, and at most 5 s. If that timeout expired, or a backup with deferred fees was restored, the node
cannot return to the second release until it has applied one more round.

**Tests.** `TestTransferredSnapshotIsReplacedByOneThatAnOlderReleaseCanRestore` in internal/ledger/replica, and
`TestTransferToAnUpgradedPeerWaitsWhileItsRollbackIsAllowed` in its package consensus.

# A node that returns to the second release exits if its last snapshot came from a peer

Status: open

**Found by.** An independent test of the ledger and the commands.

**Symptom.** Under rules 2, a wiped, upgraded node rejoined while a payment was repeated under its request key. After its rollback, with no further requests,
it exited with "this node's history differs from the majority's", in 3 of 3 runs. docs/ledger-administrator.md allows that rollback.

**Cause.** After [old-node-diverges-after-snapshot](old-node-diverges-after-snapshot.md), `canRestoreState` still sends an upgraded peer a snapshot with deferred fees.
That peer keeps it as its own until the next local snapshot is due, and the second release ignores those fees.

**Test.** test/reproductions/tools/rollback-opens-transferred-snapshot.sh.

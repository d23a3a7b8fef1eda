# A member that breaks Raft's own rules can stop the ledger

Status: open

Known issue (Ledger and access): A modified ledger member that breaks Raft's own rules can stop the ledger until a restore without it. It moves no money.

**Found by.** An independent review of [one-lying-node](../one-lying-node.md), by reading. The tests show the first three rows.

No *entry* stops a node any more. A consensus *message* still can, because Raft believes its peers:

| Message | Effect | Lasts until |
|---|---|---|
| An append with a higher term. No vote is signed, so any member can claim to lead | It can commit a membership without the others, or different entries on two followers | A restore |
| Any Raft message with a higher term, repeated | No election ends | The member is blocked |
| `ForkEvidence`, or an `Introduction` of a newer membership | The receiver stops as a fork, and writes `replica/forked` | That file is deleted |
| A claim of another member with the highest generation | The receiver ignores that member | Its restart |
| A contradiction of a committed entry, sent to a node that is still recovering | That node exits | Its restart |

**Recovery.** Stop the honest nodes, salvage their directories, and restore with the liar in `--lost-members`. That loses no entry that a majority of honest nodes stored.

**Why it remains.** A member that wins an election honestly can send the first row too, so signed votes alone would not close it. The followers would also have to check each
change of the Raft membership against the state machine's members, which lag the log, and bound terms. Requiring two members' word for a fork would close the third row, but
founders that no newer member reaches would then continue a fork, which is a crash fault that the ledger promises to handle. Passing on each founder's own signed
introduction would keep both. None of this was built, because the ledger stays stoppable until every row is closed.

**Two further designs,** both by reading only:

| Design | Gives | Why not |
|---|---|---|
| A replica with a live leader ignores every other member, and only the leader raises the term | A follower cannot end a leadership | The liar waits for any replica's restart, or for one second without the leader. Transfers of the leadership need a new message, and a follower whose term is ahead needs a new way back |
| Each term carries a majority's signed pre-votes, and each leader its signed votes | No member can pose as the leader, or raise the term | The liar can still be elected. And [recovery](../replica-recovery.md) takes the highest term and position that any voter reports, because one honest voter may be alone to have them; no signature separates that from a lie |

The second obstacle is the design's own: five nodes cannot survive two lost disks and a liar. Closing it needs Byzantine ordering, in which five survive one fault of any kind.

**Tests.** `TestOneMembersMessageStopsNoReplica` and `TestOneMembersTermStopsNoLeader` in internal/ledger/replica/consensus, as expected failures.

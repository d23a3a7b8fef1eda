# A member that breaks Raft's own rules can stop the ledger

Status: open

Known issue (Ledger and access): A modified ledger member that breaks Raft's own rules can stop the ledger until a restore without it, or undo the last acknowledged entries, which stops the members that had them. It can do so as a follower, and it forges no transaction.

**Found by.** An independent review of [one-lying-node](../one-lying-node.md), by reading. The tests show the rows of the append, the term and the fork.

No *entry* stops a node any more. A consensus *message* still can, because Raft believes its peers:

| Message | Effect | Lasts until |
|---|---|---|
| An append with a higher term. No vote is signed, so any member can claim to lead | It can commit a membership without the others, or different entries on two followers | A restore |
| A vote for a candidate whose log lacks an entry that the liar has stored | If only two of four honest nodes have that entry, the new leader overwrites it although it was acknowledged. Those two exit, and a round can get a second value | A restore |
| Any Raft message with a higher term, repeated | No election ends | The member is blocked |
| `ForkEvidence`, or an `Introduction` of a newer membership | The receiver stops as a fork, and writes `replica/forked` | That file is deleted |
| A claim of another member with the highest generation | The receiver ignores that member | Its restart |
| A contradiction of a committed entry, sent to a node that is still recovering | That node exits | Its restart |

**Recovery.** Stop the honest nodes, salvage their directories, and restore with the liar in `--lost-members`. That loses no entry that a majority of honest nodes stored. A restore starts the terms anew, so no forged term outlasts it.
If two sides have committed different entries, `restore` refuses their backups together and names the conflict; pass only those of the side whose answers clients have acted on.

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

A second review, by a model that wrote none of this, found no design of one page either, and added the row of the vote. Signing every message of the table would take over 500 lines (guessed) in a protocol that must
still talk to three releases. It would keep a follower from stopping the ledger only until the next election, which the liar wins by campaigning first, and every upgrade has one. So the reason is cost, not a proof.

**Tests.** `TestOneMembersMessageStopsNoReplica` and `TestOneMembersTermStopsNoLeader` in internal/ledger/replica/consensus, as expected failures.

# A member that breaks Raft's own rules can stop the ledger

Status: open

Known issue (Ledger and access): A modified ledger member that breaks Raft's own rules can stop the ledger until a restore without it. It moves no money.

**Found by.** An independent review of [one-lying-node](../one-lying-node.md), by reading. The test then showed the first two rows.

No *entry* stops a node any more. A consensus *message* still can, because Raft believes its peers:

| Message | Effect | Lasts until |
|---|---|---|
| An append with a higher term. No vote is signed, so any member can claim to lead | It can commit a membership without the others, or different entries on two followers | A restore |
| `ForkEvidence`, or an `Introduction` of a newer membership | The receiver stops as a fork, and writes `replica/forked` | That file is deleted |
| A claim of another member with the highest generation | The receiver ignores that member | Its restart |
| A contradiction of a committed entry, sent to a node that is still recovering | That node exits | Its restart |

**Recovery.** Stop the honest nodes, salvage their directories, and restore with the liar in `--lost-members`. That loses no entry that a majority of honest nodes stored.

**Why it remains.** A member that wins an election honestly can send the first row too, so signed votes alone would not close it. The followers would also have to check each
change of the Raft membership against the state machine's members, which lag the log, and bound terms. Requiring two members' word for a fork would close the second row, but
founders that no newer member reaches would then continue a fork, which is a crash fault that the ledger promises to handle. Passing on each founder's own signed
introduction would keep both. None of this was built, because the ledger stays stoppable until every row is closed.

**Test.** `TestOneMembersMessageStopsNoReplica` in internal/ledger/replica/consensus, as an expected failure.

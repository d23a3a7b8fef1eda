# A member that breaks Raft's own rules can stop the ledger after a loss of the leader

Status: open

Known issue (Ledger and access): A node that has a leader ignores a follower that breaks Raft's rules. One that has none, after its restart or in an election, believes any member. A modified one can then take that node out, lead and stop the ledger until a restore without it, or undo the last acknowledged entries. It forges no transaction.

**Found by.** An independent review of [one-lying-node](../one-lying-node.md), by reading. [lying-follower](../lying-follower.md) closed every attack on replicas that have a leader.

| When | The liar sends | Effect | Lasts until |
|---|---|---|---|
| One replica has no leader: it starts, or is cut off from the leader for 1 s | An append, a term, a claim, an admission or evidence of a fork | That replica leaves the consensus, or holds another log. A term that is far ahead keeps it out too | Its directory is emptied |
| A majority has none: in any election, and in a reelection that takes over 1 s | The same, or an ordinary campaign with a false log | It leads. It can commit a membership without the others, or different entries on two sides | A restore |
| The leader and one follower are cut off from two others | An acknowledgement of an entry that only the first two have, and a vote for a log without it | The new leader overwrites an acknowledged entry. The two that had it exit, and a round can get a second value | A restore |
| A process of the leader's member once had a higher generation, before all nodes restarted | That old signed claim | The leader recovers again, which starts an election | Once for each such claim |

**Recovery.** Stop the honest nodes, salvage their directories, and restore with the liar in `--lost-members`. That loses no entry that a majority of honest nodes stored. A restore starts the terms anew, so no forged term outlasts it.
If two sides have committed different entries, `restore` refuses their backups together and names the conflict; pass only those of the side whose answers clients have acted on.

**Why it remains.** Two majorities of five share one member, which may be the liar, and no signature shows that a vote contradicts a log. [Recovery](../replica-recovery.md) takes the highest term and position that any voter reports,
because one honest voter may be alone to have them. Closing both needs Byzantine ordering, in which five nodes survive one fault of any kind instead of two crashes.

**Tests.** `TestReplicaWithoutALeaderBelievesNoFalseOne` and `TestFollowersVoteUndoesNoAcknowledgedCommand` in internal/ledger/replica/consensus, as expected failures.

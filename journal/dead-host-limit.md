# With one of five hosts dead, a restart of two nodes blocks the ledger

This is a stated limit, because no rule can avoid it.

**Found by.** It was a known price of [replica-recovery](replica-recovery.md#fault-bound-and-its-price). An
independent test of the ledger on real processes showed that two restarts suffice.

**Symptom.** Node 5 is killed, and nodes 1 and 2 restart together. Four nodes run on intact disks, but nothing is
acknowledged until the administrator sets `--lost-members 5`. With three nodes, one dead host and one restart do the
same.

**Cause.** A node cannot detect a rolled-back disk. Without a leader it therefore needs a report from every voter.

**Failed attempt.** Accepting four reports of five ends the wait, and loses an acknowledged command. The command is
committed on nodes 1, 2 and 5; nodes 1 and 2 return on old disks, which is within the fault bound; node 5 is cut off.
Nodes 1 to 4 then have the same disks and receive the same messages as in this bug, so after a crash no rule can serve
in one run and wait in the other.

**Not built.** A graceful stop could leave more evidence. A mark of a clean shutdown is not enough, because an old image
holds one too. With three nodes: node 1 stops cleanly, resumes with node 2, commits while node 3 is cut off, is rolled
back to the mark, and resumes with node 3. The mark would have to name the processes that were reachable at the stop, a
majority of which must confirm that they have seen no later process of that member. That is a third way to be admitted,
which has to be safe beside clones and changes of members.

A second design needs no mark. A stopping process sends its term and floor to its peers, and two of the four that have
seen no other process of that member since then pass them to the successor. Any process in between needed three
witnesses, so one of the two would know of it. That failed on paper with two faults, which is within the bound: a clone
of one of the two serves as that witness, the process in between commits a command, and its disk is rolled back. With
three nodes it cannot work at all, because the one survivor need not be a witness. Neither design helps after a crash.
An error in either loses acknowledged commands, while this bug costs time and has a documented way out.

**Second failed attempt.** An independent check noted that the argument above covers only a host that was lost just before the
restarts, and proposed that the leader demote a long-silent voter to a learner. Built with a timeout of 3 s and at most one demoted
member, it does end the wait when node 5 has been dead for 10 s, and 150 seeds of the simulation found no violation.
But it breaks "a majority of the voters is recovered and
connected". Node 5 is cut off for a minute, and returns as nodes 1 and 2 fail. Its promotion needs three of nodes 1 to 4, so the
healthy majority of 3, 4 and 5 never serves. With three nodes, 2 and 3 do not serve once node 1 fails. If those hosts are gone
for good, only a restore helps, whereas this bug needs a setting. It was not kept.

**Why no rule can do both.** A silent node may only be cut off, so nodes 1, 2 and 5 must acknowledge a command whenever they are
connected, however long 5 was silent. Let them do so during a brief loss of the messages to 3 and 4; then 1 and 2 return on disks
from just before, and 5 is cut off again. Nodes 1 to 4 cannot distinguish that from a dead host and two plain restarts. A rule
must therefore give up one of three: service by any majority, safety with a minority of old disks, or service in this bug. That
holds for any time between the loss of node 5 and the restarts. The administrator knows that the host is dead, and
`admin remove-member 5` is the safe form of the demotion: after it, on real processes, nodes 1 and 2 restarted together and served
with every acknowledged transfer, also from old disks.

**Independent check.** "Why no rule can do both" holds, by reading. A mark in memory that outlasts the process, such as a file in `/run`,
would tell a restart from an old disk, but a snapshot of the whole machine restores it too. Only a counter that no snapshot includes, in a
TPM or another service, separates the two runs, and the fault bound assumes none.

**Test.** `TestRestartsBesideADeadVoterBlockOnlyWithoutARunningMajority` in internal/ledger/replica/consensus tests the
bound. `TestSilentVoterMayHoldTheOnlyCopyOfAnAcknowledgedCommand` fails with the first attempt, and
`TestVoterFormsAMajorityAsSoonAsItReturnsFromALongPartition` with the second.
`TestLongSilentVoterMayHoldTheOnlyCopyOfAnAcknowledgedCommand` is the run of the last argument.

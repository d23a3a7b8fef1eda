# With one of five hosts dead, a restart of two nodes blocks the ledger

Status: open

**Found by.** It was a known price of [replica-recovery](../replica-recovery.md#fault-bound-and-its-price). An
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

**Test.** `TestFourOfFiveVotersServeAfterTwoRestartOnIntactDisks` in internal/ledger/replica/consensus, as an expected
failure. `TestSilentVoterMayHoldTheOnlyCopyOfAnAcknowledgedCommand` fails with the attempt.

**Independent check.** The argument holds only if node 5 is lost so shortly before the restarts that the others commit
nothing in between. It does not cover the usual case, a host that has been dead for a while, and that case has a fix. The leader
demotes a voter that has been silent for some seconds to a learner, and promotes it once it has caught up. Every later commit
then needs three of nodes 1 to 4, and so does the promotion. With two old disks among them, one of any three has lost nothing,
so the existing admission by all voters is safe with four reports, and the counterexample's commit on 1, 2 and 5 cannot
happen. Three nodes work likewise, with two voters and one old disk. It needs no third way to be admitted, and the demoted member
keeps its share of the beacon's key. The cost is that a member which returns from a partition votes only after its promotion,
so 3, 4 and 5 cannot serve if 1 and 2 fail before that. The demotion was not built. With `admin remove-member 5` in its place, on
real processes, nodes 1 and 2 were killed and restarted together, once on intact disks and once as whole hosts from before the
removal. Both times the four served without an operator, and with every acknowledged transfer.

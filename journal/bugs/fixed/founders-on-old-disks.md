# Three of seven ledger nodes on old disks acknowledge a transfer that is then lost

Status: fixed

**Found by.** It was a known limit of [one-history](../../one-history.md). An independent check of recorded histories
reproduced it on real processes.

**Symptom.** A ledger grew from 3 to 7 members. The founders, without a `members` setting, restarted on data directories
from before the growth while cut off from the others. They acknowledged a transfer, which the documented repair then
dropped.

**Cause.** Everything that a node knew about its members was in the data directory. The old directories listed only the
founders, which admitted one another.

**Fix.** An admitted node writes the lineage and index of its newest committed membership to a file outside the data
directory, and includes them in its reports. An admission by all voters is refused while any report names a membership
that no reporter's log holds. One founder's file therefore stops all three. A committed membership is in a majority's
logs, so within the fault bound the check never delays a round that was safe.

**Rejected options.** Letting only the node with the file wait: the other two would admit each other with its report,
elect a leader, and admit it too. Comparing with the committed memberships of the reports: the only stored commit index
may be on the one disk that was lost, and every node would wait for good. A file beside the node key: the systemd unit
makes /etc read-only. Stopping the node when the file cannot be written: an upgrade under the earlier unit would stop
every node.

**What remains.** If the *whole hosts* of all founders are rolled back, file and settings included, and no newer member
reaches them, no protocol can help. Consider run A, in which a ledger of three never grows, is imaged at time t, loses
power at once and restarts; and run B, in which it grows after t, and the founders are later put back to those images
and cut off. From the restart on, the founders have the same files and receive the same messages in both runs. Their
clocks do not separate the runs either, since the power may stay off for any time. In A they must acknowledge commands
without an operator, so they do in B. Only an input that was not rolled back separates the two: a membership file, the
`members` setting, a newer member, an informed client, or an operator's consent to every restart of all nodes. The first
four are used. The last would turn each power failure into an outage until someone acts.

**Cost.** One file for each node, a setting `membership_file`, and a new state directory in the systemd unit. Reports
have a new field, which older releases ignore. After a rollback of every directory to before a change of members, the
nodes now wait for a restore.

**Test.** `TestIsolatedFoundersOnOldDirectoriesWaitForTheNewerMembers` in internal/ledger/node,
`TestOneMembershipFileKeepsIsolatedFoundersOnOldDisksFromContinuing` in internal/ledger/replica/consensus, and a fault
with a planted bug in the deterministic simulation.

**Independent check.** The argument holds for founders that have no input from after the growth, and no fix for that was
found. It does not cover all that remains. (1) A node that cannot write its file knows so, and forked, until that was fixed, after a rollback of the
data directories alone; see [unwritable-membership-file-permits-fork](unwritable-membership-file-permits-fork.md), on real
processes. (2) The default path and the one in deploy/ lie beside the data directory, so an image of that *disk* rolls the file
back too, unless the administrator has moved it. (3) An informed client is used only to refuse that client. It could present a
signed checkpoint and so stop the fork for the others, which would shorten a fork but not prevent its first acknowledgement.
By the code, the case is also wider than stated: of three founders, one that was down during the growth, one rebuilt host and
one rolled-back host suffice. The same argument covers that, with a lost disk in run A.

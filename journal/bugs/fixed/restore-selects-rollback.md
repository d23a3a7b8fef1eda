# `ledger restore` prefers rolled-back directories to a newer backup

Status: fixed

**Found by.** An independent test of the operator's tools, on real processes.

**Symptom.** Three disks were put back to old images and booted. A restore with their salvages and a newer `ledger
backup` chose 11 records over 150, exited with 0, and lost 100 acknowledged transfers.

**Cause.** Files were ranked by the start time of their lineage, then by Raft term, then by length. Terms order the logs
of one Raft group only, and every restart raises the term, also that of a fork.

**Fix.** `SelectBackup` reads every file, and compares Merkle roots. A candidate must hold every record that any file
shows to be committed: all of a downloaded backup, and of a salvage those up to the stored commit index, in the node's
own history file, or under a signed checkpoint. Without a candidate it refuses and lists the files. Candidates differ
only in unconfirmed records; the most up-to-date log wins, extended by any file that contains it, and the dropped tails
are logged.

**Rejected options.** Requiring only the signed checkpoints was the first proposal. A transfer is acknowledged up to two
rounds before a checkpoint covers it, so a fork that ran for one round would still win over it. Discarding every file
that is a prefix of another, and then ranking the rest by term, was the second. It is wrong in the situation of figure 8
of the Raft paper: the log of the highest term may be a prefix of a log of term 4, and a divergent log of term 5 then
wins. The case "unconfirmed extension" shows it.

**Cost.** A restore of several files reads each in full. A salvage has a new header field, `unconfirmed_record_count`,
which older releases ignore. In an older salvage every record counts as committed, so a deposed leader's tail gives a
refusal.

**Test.** `TestSelectBackupKeepsEveryCommittedRecordOrRefuses` in internal/ledger/machine/durable, and
`TestSalvageCountsRecordsThatAreNeitherCommittedNorApplied`.

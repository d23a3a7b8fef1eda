# A connected majority with slow disks never elected a leader

Status: fixed

**Found by** an independent test on real processes, which delayed each fsync of two nodes of three by 1.2 s and restarted the leader.

**Symptom.** No leader for 60 s, while the term rose from 2 to between 38 and 51. Before the restart the same disks served. An election took 2 s
at a delay of 500 ms, 6 s at 700 ms and 23 s at 900 ms.

**Causes.** Two fixed timeouts assumed a fast disk.

1. An election needs a sync on the candidate and then one on each voter. A new campaign began after 0.5 to 1.5 s, and discarded the votes on their way.
2. A leader transferred leadership whenever one of its syncs took 2 s, also to a successor that was as slow.

**Fix.** Each term that ends without a commit doubles the time that the next one may take (`startTerm`). The doubling starts from the term's real length
if another replica ended it early, so the timeouts of all replicas stay together and never exceed a small multiple of the outage. A partition adds nothing,
because a failed pre-vote starts no term. A leader now counts only the time for which a majority has synced more than it has (`tickWriteLag`).

**Rejected options.**

| Option | Why not |
|---|---|
| A longer timeout, or a setting | Slows every failover, and fails again on a slower disk |
| A candidate waits while the missing voters are reachable | A voter may ignore it (fenced, or not admitted), and two candidates can both wait for one hung disk |
| Scale the timeout by the sync time of the fastest majority | That majority may include a fast replica that cannot vote yet |
| Double for each term since the last log entry | A replica with an old log, or one release without backoff, makes the exponent arbitrary |

**Test.** `TestMajorityWithSlowDisksElectsALeader` in internal/ledger/replica/consensus covers syncs of 0.5 to 10 s in six arrangements, beside
`TestLeaderKeepsLeadershipWhileNoMajorityHasFasterDisks` and `TestElectionBackoffEndsWithTheFirstCommit`.

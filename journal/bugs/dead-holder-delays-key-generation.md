# A dead holder and an absent replacement keep later members out of the beacon

Status: open

**Found by** an independent test of the fix of [unstarted-member-costs-fault-tolerance](unstarted-member-costs-fault-tolerance.md), on real processes.

**Promise.** A ledger works while a majority runs. Key generation starts once the new key would tolerate more crashes than the old one without the absent members (docs/beacon.md).

**Symptom.** One of three founders crashes, and its replacement never starts. Two more members join and run, and `ledger status` shows both as `beacon_ready`. A second founder crashes.
The remaining three of five members acknowledge transfers, but revealed no round in four epochs, in two of two runs. If one founder restarts before the second crash, the rounds continue.
The second release has the fault too.

**Cause** (read). `countToleratedCrashes` (internal/ledger/machine/driver.go) counts each holder that has reported since the process started. The two founders thus count the dead one for the
active key, see no gain in the new key, and never deal. The two new members' deals are no majority.

**Workaround** (read). Start or remove the absent member while `ledger status` shows the dead one as "removed, but needed".

**Not tried.** Counting only recent reports.

**Test.** test/reproductions/tools/dead-holder-delays-key-generation.sh.

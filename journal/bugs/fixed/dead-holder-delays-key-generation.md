# A dead holder and an absent replacement keep later members out of the beacon

Status: fixed

**Found by** an independent test of the fix of [unstarted-member-costs-fault-tolerance](unstarted-member-costs-fault-tolerance.md), on real processes.

**Promise.** A ledger works while a majority runs. Key generation starts once the new key would tolerate more crashes than the old one without the absent members (docs/beacon.md).

**Symptom.** One of three founders crashes, and its replacement never starts. Two more members join and run, and `ledger status` shows both as `beacon_ready`. A second founder crashes.
The remaining three of five members acknowledge transfers, but revealed no round in four epochs, in two of two runs. If one founder restarts before the second crash, the rounds continue.
The second release has the fault too.

**Cause.** `countToleratedCrashes` (internal/ledger/machine/driver.go) counted each holder that has reported since the process started. The two founders thus counted the dead one for the
active key, saw no gain in the new key, and never dealt. The two new members' deals are no majority.

**Fix.** Only running holders count: those whose newest report is at most two rounds and 2 s old, as for seals and confirmations.

**Rejected option.** Never counting a removed holder needs no timeout. But with two of five replaced, one by an absent member, it gives up a key that tolerates two crashes for one that tolerates one.

**Cost.** A removed holder that is silent for that long can start the handover, and then leaves even if it returns. A second crash before the handover ends still stops the beacon.

**Test.** `TestDeadHolderKeepsNoLaterMemberOutOfTheBeacon` in internal/ledger/member fails without the fix, and `TestRunningHoldersKeepTheirKeyWhileAReplacementIsAbsent` covers the rejected option.
The reproduction on real processes passed in two of two runs.

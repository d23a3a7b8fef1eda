# A wiped node of the second release stopped after it loaded an upgraded peer's snapshot

Status: fixed

**Found by.** One run of `TestRollingUpgradeFromTheSecondRelease` in test/upgrade. It passed in four earlier runs of the full tests.

**Symptom.** Under rules 2, the old node loaded the snapshot, served, and exited with "this node's history differs from the majority's".
The two upgraded nodes agreed with each other.

**Cause.** The snapshot directly followed a repeated request. The second release ignores the deferred fees in its preamble, and shows its own
bug, [retry-bricks-ledger](retry-bricks-ledger.md). A node that returned to the second release could meet the same in its own snapshot.

**Fix.** The state machine names the version that a snapshot of its present state needs (`Requirements.SnapshotVersion`). A transfer to a
peer without that version waits for the next state that the peer can restore, or for the peer's upgrade. A local snapshot waits likewise, until
the activation of rules 3 excludes a rollback.

**Rejected options.** Failing the transfer and retrying after 2 s would rarely meet a suitable state under steady repeats. Postponing every
transfer would stop an upgraded ledger that needs the recipient for its majority, as after a restore, because no entry would follow.

**Cost.** Such a snapshot usually waits for at most a round. A ledger that has no majority without the old node, and whose last entry is a paid
repeat, waits until that node is upgraded; before, the node computed other records. A backup does not wait, so restore it with this release.

**Tests.** `TestWipedNodeOfTheSecondReleaseRejoinsDuringRepeatedRequests` in test/upgrade forces the snapshot, and showed the same exit.
`TestTransferWaitsForAStateThatThePeerCanRestore` and `TestLocalSnapshotWaitsForAStateThatAnOlderReleaseCanRestore` in internal/ledger/replica.

**Other failures of that run.** Three tests of backlogs in internal/relay and `TestFundedKeysDownloadWhileSharedExportSlotsAreFull` reached their
timeouts of 60 s. All four move megabytes over loopback, and the hypervisor took up to half of the cores' time during that run. The first three were not traced.
The fourth failed again with the race detector and a twenty-third of a core, and the test was at fault. Its seven downloads ran in a row within one timeout, each waiting
for a round, while five rounds a second took most of the CPU. It now starts the anonymous ones together, has rounds of 1 s, and repeats a call that finds the starved node unavailable.

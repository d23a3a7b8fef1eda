# A wiped node of the second release stopped after it loaded an upgraded peer's snapshot

Status: not reproduced

**Found by.** One run of `TestRollingUpgradeFromTheSecondRelease` in test/upgrade. It passed in four earlier runs of the full tests.

**Symptom.** Under rules 2, the old node loaded the snapshot, served, and exited with "this node's history differs from the majority's".
The two upgraded nodes agreed with each other.

**Likely cause, not traced.** The test repeats every request. If the snapshot directly follows a repeat, the second release ignores the
deferred fees in its preamble, and shows its own bug, [retry-bricks-ledger](retry-bricks-ledger.md).

**Not tried.** Under rules 2 an upgraded node could postpone a snapshot while fees are deferred. A test could first force such a snapshot.
The test is unchanged, so it can fail again.

**Other failures of that run.** Three tests of backlogs in internal/relay and `TestFundedKeysDownloadWhileSharedExportSlotsAreFull` reached their
timeouts of 60 s. All four move megabytes over loopback, and the hypervisor took up to half of the cores' time during that run. That was not traced.

# A rollback after `activate-rules` undid it silently, and then stopped the ledger

Status: fixed

Found by an independent test of the operator's tools.

**How it showed.** After the activation all nodes were restarted on the previous release. It served, accepted a replaced admin key, and
acknowledged a transfer. Back on the current release, all three nodes exited with "history differs from the majority's".

**Cause.** Only a snapshot carries the required version of the rules, and one was written for every 64 MiB of log. The older release
replayed the log, and skipped the activation as an action that it did not know.

**Fix.** A node takes a snapshot as soon as the required version rises, which is when the activation is scheduled. That includes the
replay of a log at a start, so a directory that the second release activated gets its snapshot too. Each older release refuses that
snapshot, and changes nothing.

The snapshot follows the entry by the time that writing it takes. From rules 5 on, a node therefore also syncs a log record with the new version, before it
answers the entry's proposer or reports its new head. Every earlier release refuses a log with that record, and the snapshot removes it.

**What remains.** A node that has stored the entry but not applied it cannot know that it will be accepted. Only its peers refuse its rollback.

**Cost.** One snapshot for each activation.

**Tests.** `TestHigherRequiredVersionIsStoredInASnapshotAtOnce`, `TestAcknowledgedUpgradeIsStoredBeforeItsSnapshot`, `TestRollingUpgradeFromTheSecondRelease`.

# A dropper that starts during a sentinel's restart goes unaudited

Status: fixed

Found by an independent test of verdicts.

**How it showed.** A relay began to drop 12% while the sentinel was down for half an epoch. Four epochs later it had no
complaint and no sample.

**Cause.** A peer tried each report once. The subscribers' next reports, two epochs later, were
[discarded as duplicates](old-reports-mute-subscribers.md).

**Fix.** A peer retries until the subscriber may report again. A sentinel refuses reports older than `T/4`, so that a relay cannot
save them up, but for that long after its start it accepts those of the two epochs before. One that has not yet read its streams
answers `unavailable`, and no longer rejects the report.

**Cost.** One dial in `T/20` from each peer with a waiting report. After a partition, as opposed to a restart, old reports are
still refused, and the sentinel relies on its sweep and on the subscribers' next reports.

**Test.** `TestReportWaitsForARestartedSentinelWhileThePeerChecks` in internal/auditnode.

# A stream that short `publish` commands feed is never audited

Status: open

**Found by.** An independent test of the core's promises.

**Promise.** A relay that drops at least 10% is ejected within three epochs, given 240,000 deliveries an epoch and a sentinel.

**Symptom.** Consecutive `publish` commands, each shorter than `T/20` (30 s by default), fed a stream with about 950,000 deliveries an epoch.
A relay that omitted half of its batches stayed `unsampled`, without a complaint or a case, and fully paid for three epochs, in two of two runs.
`stream list` said `no_publisher`, and `status` warned of too little traffic. With the same lines through one command it was ejected in 0.1 epochs.

**Cause.** `reportRates` (publisher/rate_report.go) first reports after one tick of `T/20`, and `Close` reports nothing. The ledger's rate stays 0, so
the stream adds nothing to the audit's budget, the samples' weights or a relay's allowance.

**Test.** test/reproductions/core/short-publish-runs-report-no-rate.sh.

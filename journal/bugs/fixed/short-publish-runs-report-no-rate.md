# A stream that short `publish` commands feed is never audited

Status: fixed

**Found by.** An independent test of the core's promises.

**Promise.** A relay that drops at least 10% is ejected within three epochs, given 240,000 deliveries an epoch and a sentinel.

**Symptom.** Consecutive `publish` commands, each shorter than `T/20` (30 s by default), fed a stream with about 950,000 deliveries an epoch.
A relay that omitted half of its batches stayed `unsampled`, without a complaint or a case, and fully paid for three epochs, in two of two runs.
`stream list` said `no_publisher`, and `status` warned of too little traffic. With the same lines through one command it was ejected in 0.1 epochs.

**Cause.** `reportRates` (publisher/rate_report.go) first reports after one tick of `T/20`, and `Close` reports nothing. The ledger's rate stays 0, so
the stream adds nothing to the audit's budget, the samples' weights or a relay's allowance.

**Fix.** Each `RunEnd` states a moving average of the stream's rate, with a time constant of `T/2`, and the next publisher continues it from the relays'
proofs. `Close` reports it if no tick has measured it, at most once for each `T/20` and each doubling. In its first epoch a publisher reports at least the
average that it has inherited.

**Rejected options.** A report from every command exceeds the key's free units at one command in two seconds. The state directory is optional, and knows
nothing of other hosts. Extrapolating one command's rate overstates a burst by the ratio of `T` to its duration.

**Cost.** A short command makes one query as it closes, and sometimes a transaction, within 2 s. The figure is twice an isolated burst, 86% of a steady rate after
its first epoch, and as little as 27% of a burst that is almost an epoch old. A command that is killed before its first tick, or is of the second release,
still adds nothing.

**Test.** `TestPublishersThatCloseBeforeTheirFirstTickReportTheirCommonRate` and last_rate_test.go in publisher, and internal/publishercore/rate_test.go.

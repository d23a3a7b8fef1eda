# A publisher's restart soon after a burst makes a relay pay for loss within its 1%

Status: fixed

**Found by.** An independent test of the core's promises.

**Promise.** A relay that delivers at least 99% in every window of one epoch suffers no consequence.

**Symptom.** A quiet stream's subscribers could not reach a relay for 9 s of a 30 s epoch, about 0.25% of its deliveries. The busy stream's publisher sent a
burst, reported it, and restarted. Receipts burned 12% to 15% of the relay's pay in two of three epochs, in both runs. Without the restarts they burned nothing.

**Cause.** An issuer reads the rates only every `0.3 T` (`readTraffic` in internal/issuer/audience_report.go), and the restarted publisher overwrites the
rate with 0 after `T/20`. The fix for [publisher-restart-burns-allowed-loss](publisher-restart-burns-allowed-loss.md) keeps only a rate that the issuer has read.

**Fix.** The restarted publisher [inherits the rate](short-publish-runs-report-no-rate.md), and reports at least the burst's messages until its predecessor's
end is one epoch old.

**Cost.** None. A publisher that crashes, or is of the second release, passes on no rate, so the fault remains after its restart.

**Test.** `TestBurstOfThePredecessorCountsForOneEpoch` in internal/publishercore, and `TestOnlyTheFirstPublisherExtrapolatesItsRate` in publisher.

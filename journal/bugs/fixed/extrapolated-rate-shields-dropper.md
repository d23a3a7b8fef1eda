# A periodic `publish` command overstates its rate, and a dropper keeps all of its pay

Status: fixed

**Found by.** An independent test of the core's promises.

**Promise.** A relay that serves only auditors loses pay at 10% loss when every account is billed.

**Symptom.** Once an epoch a `publish` command sent about 1,200 messages in a little over `T/20`, and exited. `stream show` gave about 20,000
messages an epoch. A relay omitted 10% of its billed subscribers' batches, and their receipts burned nothing, in two of two runs. With the same
lines through one command they burned 45% of its pay in the third epoch, but only 1% in each of the first two.

**Cause.** `closeBucket` (publisher/rate_report.go) extrapolates the first tick to a whole epoch, and `Close` does not correct that. `CloseEpochs`
(internal/withholding/receipt.go) divides the lost messages by that rate, so a loss of 10% appears as 0.6%.

**Fix.** A publisher that has [inherited a rate](short-publish-runs-report-no-rate.md) continues that average, and does not extrapolate. One that has
extrapolated replaces the figure with the average at `Close`, if it is over twice as high. In the same case receipts now burn 42% to 46% in each epoch.

**Cost.** An isolated burst still counts twice. After a clean restart at a higher rate, the figure rises over an epoch, as it does without a restart.

**Test.** `TestOnlyTheFirstPublisherExtrapolatesItsRate` and `TestCloseCorrectsAnExtrapolatedRate` in publisher.

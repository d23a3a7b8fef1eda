# A periodic `publish` command overstates its rate, and a dropper keeps all of its pay

Status: open

**Found by.** An independent test of the core's promises.

**Promise.** A relay that serves only auditors loses pay at 10% loss when every account is billed.

**Symptom.** Once an epoch a `publish` command sent about 1,200 messages in a little over `T/20`, and exited. `stream show` gave about 20,000
messages an epoch. A relay omitted 10% of its billed subscribers' batches, and their receipts burned nothing, in two of two runs. With the same
lines through one command they burned 45% of its pay in the third epoch, but only 1% in each of the first two.

**Cause.** `closeBucket` (publisher/rate_report.go) extrapolates the first tick to a whole epoch, and `Close` does not correct that. `CloseEpochs`
(internal/withholding/receipt.go) divides the lost messages by that rate, so a loss of 10% appears as 0.6%.

**Test.** test/reproductions/core/extrapolated-rate-shields-dropper.sh.

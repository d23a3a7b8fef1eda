# Accounts with a higher limit that subscribe late in an epoch void its receipts, so a dropper is paid

Status: fixed

**Found by** an independent test of the fix of [changed-billed-weight-multiplies-loss](changed-billed-weight-multiplies-loss.md).

**Promise.** Billed accounts' receipts burn the pay of a relay that serves only auditors. A claim is the weighted mean loss of its billed subscriptions (docs/withholding.md).

**Symptom.** Such a relay omits 30% of the batches of a stream with 100 billed accounts. In the last 15% of an epoch, 120 accounts with 50 times their limit subscribe to another
stream of the sponsor, and the relay omits 30% of theirs too. Receipts withhold 0 of that epoch's 20,000 in two runs, and over 17,500 of the epochs before and after it.
Without the new accounts they withhold 18,990. The second release has the fault too.

**Cause** (read). The new median lowers the weight of the first accounts from 1 to 0.04 (`weighBilledLeases`, internal/issuer/billed_weight.go). `recordBilledWeights` gives their
receipts the weight of the epoch's last tick, while `measurePeaks` divides by the greatest load of any tick, which counted them with 1. The claim is a 25th of the loss.

**Fix.** A receipt has the mean weight that its epoch's ticks counted. The greatest weight [cost honest relays pay](added-subscriptions-multiply-loss.md).

**Cost.** Weights that fell early in an epoch [lowered its claims](early-lowered-weight-pays-dropper.md).

**Test.** `TestReceiptHasTheWeightThatItsEpochCounted` in internal/issuer.

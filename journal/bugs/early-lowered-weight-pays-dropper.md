# Accounts with a higher limit that subscribe early in an epoch lower its claims, so a dropper keeps most of that epoch's pay

Status: open

**Found by** an independent test of the fix of [added-subscriptions-multiply-loss](added-subscriptions-multiply-loss.md), on real processes.

**Promise.** Billed accounts' receipts burn the pay of a relay that serves only auditors. A claim is the weighted mean loss of its billed subscriptions (docs/withholding.md).

**Symptom.** Such a relay omits 30% of the batches of 100 billed accounts. After 8% of an epoch, 120 accounts with 50 times their limit subscribe to another stream, and it omits
30% of theirs too. Receipts withhold 5,272 and 5,148 of that epoch's 20,000 in two runs, and 18,989 without the new accounts. With only that fix reverted they withhold
all of it. The second release withheld 1,488.

**Cause** (read). The new median lowers the first accounts' weight from 1 to 0.04. `recordBilledWeights` (internal/issuer/billed_weight.go) gives a receipt its mean weight, but
`measurePeaks` (internal/withholding/weight.go) divides by the greatest billed load of any tick, which counted that receipt with 1. The shares of an audience that never left then add up to far less than 1.

**Not tried.** Measuring the billed load of every tick with the leases' mean weights.

**Test.** test/reproductions/core/early-lowered-weight-pays-dropper.sh.

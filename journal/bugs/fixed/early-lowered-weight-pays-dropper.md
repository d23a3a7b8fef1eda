# Accounts with a higher limit that subscribe early in an epoch lower its claims, so a dropper keeps most of that epoch's pay

Status: fixed

**Found by** an independent test of the fix of [added-subscriptions-multiply-loss](added-subscriptions-multiply-loss.md), on real processes.

**Promise.** Billed accounts' receipts burn the pay of a relay that serves only auditors. A claim is the weighted mean loss of its billed subscriptions (docs/withholding.md).

**Symptom.** Such a relay omits 30% of the batches of 100 billed accounts. After 8% of an epoch, 120 accounts with 50 times their limit subscribe to another stream, and it omits
30% of theirs too. Receipts withhold 5,272 and 5,148 of that epoch's 20,000 in two runs, and 18,989 without the new accounts. With only that fix reverted they withhold
all of it. The second release withheld 1,488.

**Cause** (read). The new median lowers the first accounts' weight from 1 to 0.04. `recordBilledWeights` (internal/issuer/billed_weight.go) gives a receipt its mean weight, but
`measurePeaks` (internal/withholding/weight.go) divides by the greatest billed load of any tick, which counted that receipt with 1. The shares of an audience that never left then add up to far less than 1.

**Fix.** When a lease's mean changes, the tick carries a revision of the epoch's counts (internal/withholding/weight_revision.go). The peak is the lower of that with the mean weights and
that with the ticks' own. Receipts then withheld 18,153, and 16,180 when the accounts came after 85% of the epoch. A relay that omits 0.5% or 0.8% still lost nothing in the scripts of the two earlier bugs.

**Rejected on paper.** Only the mean weights: those of one account that keeps adding subscriptions add up to several times its limit, which dilutes the others' claims. A median that is fixed for an epoch:
accounts that all add subscriptions elsewhere then lose their weight.

**Cost.** Entries in the receipt log while weights change, and a second pass over that epoch's loads.

**Test.** `TestChangedWeightsLeaveAnAudienceItsWholeClaim` in internal/issuer.

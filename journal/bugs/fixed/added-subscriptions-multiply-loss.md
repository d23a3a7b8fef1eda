# Accounts that add subscriptions in an epoch multiply their claims, so a relay that loses 0.8% loses pay

Status: fixed

**Found by** an independent test of the fix of [lowered-billed-weight-pays-dropper](lowered-billed-weight-pays-dropper.md), on real processes.

**Promise.** A relay within its allowed 1% keeps its pay where every account is billed (docs/withholding.md, The burn).

**Symptom.** 35 honest accounts have equal limits, and a relay omits 0.8% of everyone's batches. Early in an epoch, 15 accounts go from 2 subscriptions to 6, and then to 18.
Receipts withheld 578 and 244 of that epoch's 20,001 in two runs, and nothing of the next. They withheld nothing when the subscriptions were opened before the epoch.
That fix is the likely origin: the second release withheld nothing, and neither did a build without the fix, in one run each.

**Cause** (read). An account's weights add up to 2 at every tick, and so in the peak load. `recordBilledWeights` (internal/issuer/billed_weight.go) gives each receipt the greatest
weight of its epoch, and those add up to 2 + 4/3 + 12/9, or 2.3 times as much.

**Fix.** A receipt has its lease's mean weight in the epoch. The weights times their durations then add up to the mean load, which cannot exceed the peak.

**Cost.** Weights that fell early in an epoch [lowered its claims](early-lowered-weight-pays-dropper.md).

**Test.** `TestReceiptHasTheWeightThatItsEpochCounted` in internal/issuer.

# Stake could be withdrawn after little more than three epochs

Status: fixed

**Found by.** An independent test of the money rules.

**Symptom.** With epochs of 10 s and `unbonding_epochs` 4, a relay withdrew 31.7 s after its service ended.

**Cause.** The epoch in which the service ended counted as the first of the four.

**Fix.** Rules 3 count from the next epoch, as for reduced stake.

**Failed attempts.** That alone broke the manual's own commands, which wait five epochs after `relay leave`. `relay withdraw` now waits in the
added epoch.

**Cost.** A withdrawal is possible one epoch later.

**Upgrade.** Under rules 3, `withdrawable_epoch` is one higher, and `relay withdraw` waits for it during the epoch before.

**Test.** `TestUnbondingLastsWholeEpochs`, `TestWithdrawalWaitsForTheLastEpochOfUnbonding`.

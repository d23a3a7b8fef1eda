# A second reduction of stake postponed the first

Status: fixed

**Found by.** An independent test of the books.

**Symptom.** 50,000 were due in epoch 6. A reduction by 1 in epoch 5 moved them to epoch 10.

**Cause.** A relay had one due epoch for all of its unbonding stake.

**Fix.** Rules 3 keep an amount for each due epoch. `unbonding_stake_epoch` is the last of them.

**Cost.** One entry in the state for each epoch with a pending reduction.

**Test.** `TestEachReductionReturnsInItsOwnEpoch`.

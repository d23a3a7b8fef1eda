# New accounts at an epoch's end multiply another account's claims, so a relay that loses 0.5% loses pay

Status: fixed

**Found by** an independent test of the clients and issuers.

**Promise.** A relay within its allowed 1% keeps its pay where every account is billed (docs/withholding.md, The burn).

**Symptom.** Three accounts have equal limits, and one of them has 50 subscriptions. A relay omits 0.5% of everyone's batches. Two accounts with a lower limit subscribe at an epoch's
end. Receipts withhold 2,229 and 4,152 of that epoch's 20,000 in two runs, and nothing without the new accounts.

**Cause** (read). `weighBilledLeases` (internal/issuer/billed_weight.go) gives each of the 50 the weight 0.04 during the epoch, and 1 once the median account has changed. `addReceipt`
takes the weight at the receipt's arrival, and `CloseEpochs` divides it by the sum of the earlier weights. Any rise of a weight between an epoch's last tick and the receipt has that effect.

**Fix.** A lease keeps the mean weight with which each epoch's ticks counted it, and its receipts for that epoch have that weight. The last tick's weight
[paid droppers](lowered-billed-weight-pays-dropper.md).

**Cost.** One more pass over the leases at each tick. A lease that no tick of the epoch counted, as after an issuer's restart, has its current weight.

**Test.** `TestReceiptHasTheWeightThatItsEpochCounted` in internal/issuer.

# After a ledger outage, a dropper keeps its whole pay for the epoch before it

Status: fixed

Found by an independent check of the promises.

**Promise.** Receipts of billed accounts burn the pay of a relay that serves only auditors. The epochs of a ledger outage count
as one toward the two epochs in which claims are accepted, and issuers keep claims for 144 epochs meanwhile.

**How it showed.** With `T` = 20 s, a relay omitted half of its subscribers' batches. The ledger stopped 3 s into epoch 3, and
returned in epoch 5. Receipts burned 94% to 100% of the relay's pay for epochs 1, 3 and 5, and none of its 20,000 for epoch 2.
The issuer had kept the claims, and logged `transaction rejected (wrong_state): epoch is 2, expected 3 to 4`. The rejection repeated in
four of four runs. After an outage of one epoch, 19,585 were burned. Claims are due `3T/4` after an epoch's end, so this
follows from any outage that starts before then and covers two ends of epochs.

**Cause.** `checkReport` (internal/ledger/state/withholding.go) subtracts `ReportEpochs` from the current epoch's number, and
only then extends the result to the start of its joined range. The joined epochs thus count singly against every earlier
epoch. `isDeductible` (epoch_pay.go) counts in the same way, so after three ends of epochs it also deletes that epoch's `EpochPay`, which a
verdict on downtime needs too.

**Fix.** Under rules 3 both count back in steps, and a joined range is one step.

**Cost.** The pay records of the two epochs before an outage are kept until it is settled.

**Test.** `TestOutageLeavesTheEpochBeforeItOpenToClaims`.

# An issuer that is down for half an epoch loses the receipts of the other issuers' accounts

Status: open

**Found by** an independent test of the issuers and pay.

**Promise.** A crash loses no acknowledged receipt, if the issuer runs again within two epochs (docs/withholding.md).

**Symptom.** One of three issuers acknowledges an epoch's receipts against a 20% dropper, and is down from 0.45 to 0.9 of the next epoch. They withhold 7,582 and 6,659 of 20,000 in two runs, and 18,449 after an immediate restart.
The issuer logs "the claims of epoch 2 are already submitted".

**Cause.** The other issuers close the epoch to claims at `3T/4`. `addClaims` (internal/issuer/receipt_table.go) then answers `failed_precondition`, and `deliverClaims` deletes the
claims. Only those of the late issuer's own accounts count. An issuer that does not see the ledger from the epoch's end until `3T/4` weighs as late; that was not run.

**Test.** test/reproductions/core/late-issuer-loses-claims.sh.

# An issuer that is down for half an epoch loses the receipts of the other issuers' accounts

Status: fixed

**Found by** an independent test of the issuers and pay.

**Promise.** A crash loses no acknowledged receipt, if the issuer runs again within two epochs (docs/withholding.md).

**Symptom.** One of three issuers acknowledges an epoch's receipts against a 20% dropper, and is down from 0.45 to 0.9 of the next epoch. They withhold 7,582 and 6,659 of 20,000 in two runs, and 18,449 after an immediate restart.
The issuer logs "the claims of epoch 2 are already submitted".

**Cause.** The other issuers close the epoch to claims at `3T/4`. `addClaims` (internal/issuer/receipt_table.go) then answers `failed_precondition`, and `deliverClaims` deletes the
claims. Only those of the late issuer's own accounts count. An issuer that does not see the ledger from the epoch's end until `3T/4` weighs as late; that was not run.

**Fix.** An account's issuer remembers how much of each limit the last closed epoch has used. It accepts late claims with the rest, and submits them with the next
epoch's, under other batch IDs. On real processes receipts then withheld 18,316. Passing them to the next issuer was rejected on paper: the ledger
ignores that one's batch if the account's issuer has submitted any.

**Cost.** One number for each account with a claim. The late claims have their own lower confidence bound, so they withhold slightly less.

**Test.** `TestLateClaimsGetTheRestOfTheirAccountsLimit` in internal/issuer.

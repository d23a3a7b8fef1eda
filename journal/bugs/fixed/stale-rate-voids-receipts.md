# A finished publisher's last rate voids the receipts against its relays

Status: fixed

**Found by.** An independent test of audits and verdicts.

**Promise.** A relay that serves every auditor and drops its subscribers' traffic loses pay, on the receipts of billed accounts.

**Symptom.** A publisher sent 36,000 messages and exited, and its subscribers stayed. Two epochs later a relay that serves auditors began to drop 20% of
another stream of that sponsor, which was all of its traffic. About 20 billed receipts an epoch withheld 0 of its pay of 60,000, in two of two runs.
If that publisher never ran, they withheld 55,438.

**Cause.** `measureStreamLoad` (internal/issuer/withholding.go) weighs receipts with the ledger's last rate, also once that has expired. The stopped
stream's deliveries then dilute `delivery_loss_ms` to under 1%, which bounds the burn to 0.
[stopped-publisher-shields-dropper](stopped-publisher-shields-dropper.md) corrected only the auditors' allowance.

**Fix.** Four times an epoch an issuer asks the relays of each stream with subscribers and an expired rate for their signed heads. The rate
counts as 0 while a majority answers and none shows a frame of the last epoch, by the same test as the auditors'. Otherwise it counts in
full, because a publisher without a ledger keeps publishing, and 0 would shrink an honest relay's allowance.

The sentinel's samples were not used, because a sponsor may run none, or run it in another process.

**Cost.** Four connections an epoch from each issuer to each relay of such a stream. An idle publisher that stays cut off from the ledger
keeps its last rate, because its heartbeats are frames.

**Upgrade.** An issuer now connects to relays. One that cannot keeps counting a stopped publisher's last rate.

**Test.** `TestExpiredRateWeighsReceiptsUntilAMajorityShowsNoRecentFrame` in internal/issuer.

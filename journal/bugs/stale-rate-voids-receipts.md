# A finished publisher's last rate voids the receipts against its relays

Status: open

**Found by.** An independent test of audits and verdicts.

**Promise.** A relay that serves every auditor and drops its subscribers' traffic loses pay, on the receipts of billed accounts.

**Symptom.** A publisher sent 36,000 messages and exited, and its subscribers stayed. Two epochs later a relay that serves auditors began to drop 20% of
another stream of that sponsor, which was all of its traffic. About 20 billed receipts an epoch withheld 0 of its pay of 60,000, in two of two runs.
If that publisher never ran, they withheld 55,438.

**Cause.** `measureStreamLoad` (internal/issuer/withholding.go) weighs receipts with the ledger's last rate, also once that has expired. The stopped
stream's deliveries then dilute `delivery_loss_ms` to under 1%, which bounds the burn to 0.
[stopped-publisher-shields-dropper](stopped-publisher-shields-dropper.md) corrected only the auditors' allowance.

**Test.** [stale-rate-voids-receipts.sh](../../test/reproductions/core/stale-rate-voids-receipts.sh)

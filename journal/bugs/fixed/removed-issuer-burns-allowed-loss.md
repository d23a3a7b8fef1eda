# Removing an issuer erases its audience, and a relay that loses 0.5% then loses up to half of its pay

Status: fixed

**Found by** an independent test of the issuers and pay.

**Promise.** A relay within its allowed 1% keeps its pay where every account is billed (docs/withholding.md, The burn).

**Symptom.** A sponsor registers one of its two issuers, and stops the other, which was the stream's home. In the next epoch a relay omits 0.5% of each subscriber's batches.
Receipts withhold 10,222 and 4,121 of its 20,000 in two runs. No fault is needed.

**Cause** (read). A stream with one report stores no issuer index, so `SplitAudience` attributes the report to the new home issuer. That one inherits subscribers only at its start, and
replaces the count with 0. The subscribers move when they renew, up to 2.25 epochs later, or when they have a receipt. Until then the audit gives the stream no weight.
`MovedAt` selects `peakLoad.total`, which is 0, so `Load.getShares` (internal/withholding/weight.go) gives each receipt the share 1. Nothing makes the shares of an epoch's senders add up to at most 1.

**Fix.** When the number of issuers changes, each stream's new home issuer inherits the removed issuers' subscribers, as after a restart. The senders' shares are
[bounded too](expired-leases-burn-allowed-loss.md). On real processes the ledger then counted all 100 subscribers, and nothing was withheld.

**Cost.** None. A first version inherited the whole audience, which [counted a running issuer's subscribers twice](added-issuer-dilutes-receipts.md).

**Test.** `TestNewHomeIssuerInheritsTheAudience` in internal/issuer.

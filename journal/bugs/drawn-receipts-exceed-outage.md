# Drawn receipts claim a longer outage than any of them states

Status: open

**Found by.** A reading of the code, while the violations in [lenient-pay-checks](lenient-pay-checks.md) were traced.

**Promise.** An outage costs an honest relay at most its pay for that time.

**Symptom.** Only in the tests below. With 250 billed subscribers, the claim for a partition of 60 s exceeds it in nearly half of the draws, typically by a fifth.

**Cause.** About 25 subscribers send a receipt, and the issuer divides each by its probability. The sum is right only on average.

**Fixed for one issuer.** Each account's claim carries the outage that its receipt states, and raises no sum above that. The limit applies after the accounts' limits,
in ascending order, so a claim still lowers nothing and adds at most its account's limit.

**Rejected option.** Scaling the claims down where they are weighed. A relay's own accounts could then use up the outage with claims that their limits cut to nothing.

**What remains.** Several issuers each sum a part of the accounts, and the ledger adds those sums without a limit. A fix needs the limit in `WithholdingClaim` and in the rules.

**Tests.** `TestDrawnReceiptsClaimAtMostTheOutage` in internal/withholding passes. `TestDrawnReceiptsOfTwoIssuersClaimAtMostTheOutage` is an expected failure.

# Drawn receipts claim a longer outage than any of them states

Status: fixed

**Found by.** A reading of the code, while the violations in [lenient-pay-checks](lenient-pay-checks.md) were traced.

**Promise.** An outage costs an honest relay at most its pay for that time.

**Symptom.** Only in the tests below. With 250 billed subscribers, the claim for a partition of 60 s exceeds it in nearly half of the draws, typically by a fifth.

**Cause.** About 25 subscribers send a receipt, and the issuer divides each by its probability. The sum is right only on average.

**Fixed for one issuer.** Each account's claim carries the outage that its receipt states, and raises no sum above that. The limit applies after the accounts' limits,
in ascending order, so a claim still lowers nothing and adds at most its account's limit.

**Rejected option.** Scaling the claims down where they are weighed. A relay's own accounts could then use up the outage with claims that their limits cut to nothing.

**Fixed for several.** Each issuer sums a part of the accounts, and the ledger added those sums without a limit. Under rules 3 a claim lists its outage in parts, each with its
limit, and the ledger adds the parts of an epoch's batches as one issuer would (`MergeOutageParts` in internal/rules). Rules 2 still add the sums.

**Rejected option.** One limit for each claim. A liar's receipt would raise it for the honest receipts of that issuer, and so add more than its account's limit.

The new field first changed the digests of rules 2, because `statetest.Workload` draws the field to damage from the schema. It now draws from the fields of rules 2, and the digests hold.

**Cost.** Up to 16 parts, about 200 bytes, for each claim with an outage, in the log and in the relay's recent pay. With more distinct limits, the closest two share the higher one.
The sum can then exceed one issuer's, but not the longest outage that a receipt states. No test ran this on real processes.

**Tests.** `TestDrawnReceiptsClaimAtMostTheOutage` and `TestDrawnReceiptsOfTwoIssuersClaimAtMostTheOutage` in internal/withholding,
`TestOutagePartsLimitTheSumOfBatches` in internal/ledger/state, and `TestOutagePartsAreSubmittedOnlyUnderRules3` in internal/issuer.

# Billed accounts that lie can burn all of an honest relay's pay

Status: open

**Found by.** The statistical trials; see [receipt-rights](../receipt-rights.md).

**Symptom.** Billed liars, 15% as many as the real accounts, subscribe at three honest relays and claim total loss. The
worst of those relays keeps none of its pay.

**Cause.** Each account may withhold its `withholding_limit`, and nothing else bounds the sum for one relay. To the
issuer and every auditor, the victim looks like a relay that serves only auditors and fails those accounts, which must
lose its pay.

**Not fixed.** No fix was tried. Any rule that protects the victim pays that dropper too.

**Test.** `TestOpenBugs/billed-liars-burn-honest-pay` in internal/sim/trials, an expected failure in virtual time.
`TestSmallNetworkKeepsItsPromises` is its control.

# Billed accounts that lie can burn all of an honest relay's pay

Status: open

Known issue (Honest relays): Billed accounts that lie can burn all of a relay's pay, up to their limits. †

**Found by.** The statistical trials; see [receipt-rights](../receipt-rights.md).

**Symptom.** Billed liars, 15% as many as the real accounts, subscribe at three honest relays and claim total loss. The
worst of those relays keeps none of its pay.

**Cause.** Each account may withhold its `withholding_limit`, and nothing else bounds the sum for one relay. To the
issuer and every auditor, the victim looks like a relay that serves only auditors and fails those accounts, which must
lose its pay.

**Why no rule fixes it.** Take the tested run, and a second one in which the same accounts are truthful and the three relays drop exactly their
deliveries. Every receipt, report, sample and transaction is the same in both, because only an account and its relay see a delivery. A rule
that leaves the victims a share of their pay leaves it to relays that fail those accounts totally. The choice is thus between protecting
honest relays from billed accounts, and burning any pay on receipts.

| Rejected by argument | Why |
|---|---|
| Burn only what more than 15% of the accounts claim | One relay's whole audience is about 1% of them here, so nothing would burn |
| Cap one relay's burn | Victim and total dropper keep the same share |
| Discount a position with more accounts than the stream's others | Liars can fill all five positions equally, and are still about half of a victim's audience |
| Require the issuer or a backup to confirm the loss | The dropper serves them, and liars can fetch from a backup too |
| Move the complaining accounts, and see whether they stop | Liars stop |

A sponsor makes that choice with `withholding_limit`. Without one no account burns anything, and below what the account pays, lying costs more
than it harms. [confined-loss-stays-paid](confined-loss-stays-paid.md) measures both sides at two limits.

**Independent check.** The argument holds, by reading. Proof of delivery does not break it: a liar signs no acknowledgement, and neither
does an account that the relay fails. It covers only accounts that the sponsor bills, and the burn stays within their limits.

**Test.** `TestOpenBugs/billed-liars-burn-honest-pay` in internal/sim/trials, an expected failure in virtual time.
`TestSmallNetworkKeepsItsPromises` is its control.

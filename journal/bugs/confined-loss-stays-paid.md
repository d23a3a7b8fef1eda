# A relay that serves every auditor is paid for deliveries that it drops

Status: open

Known issue (Droppers): A relay that serves every auditor keeps too much pay for a loss that falls on few accounts. †

**Found by.** A review that devised adversaries from the documentation; see
[unlisted-adversaries](../unlisted-adversaries.md).

**Symptom.** Five relays serve every auditor, and are silent for a tenth of their deliveries, on their busiest streams.
Every account is billed. Together they keep 8% to 13% more than the pay for what they delivered, in four seeds. Periodic
lateness and two silences an epoch also leave too much.

**Cause.** An account withholds at most its limit, and a tenth of a relay's deliveries can be those of very few
accounts. A silence that ends before the subscriber suspects it is not claimed at all.

**Tried and failed.** [receipt-rights](../receipt-rights.md) lists five changes to the weights, and their small gains. The limit alone decides
the tested case. Raising it moves the fault to honest relays, in the same network and four seeds:

| an account's limit, over its share of the pay | droppers' pay, over what they may keep | worst honest relay, with a thousandth of the accounts lying |
|---|---|---|
| 5, the default | 107% to 112% | 98% to 100% |
| 5,000 | 90% to 97% | 81% to 98% |

**Why no rule keeps both.** Take a relay that serves every auditor and fails `k` accounts, and an honest relay for which the same accounts
send the same receipts falsely. Issuers, auditors and the ledger get the same inputs from both, so they burn the same pay. The honest one may
lose at most those accounts' limits. So does the dropper, also when its undelivered pay is more. The honest relay's promise has priority.

This covers loss whose pay exceeds the limits of the accounts that suffered it. It does not cover a silence that ends before the subscriber
suspects it, which no receipt states; no further fix was tried for that.

**Independent check.** The argument holds, by reading, for the loss that it names. It rests on a limit for each epoch. Carrying an account's
unused limit forward would burn more of a dropper that starts late, and equally more of the victim of a liar that waits, so it is the same
choice.

**Test.** `TestOpenBugs/confined-loss-stays-paid` in internal/sim/trials, an expected failure in virtual time.
`TestSmallNetworkKeepsItsPromises` is its control.

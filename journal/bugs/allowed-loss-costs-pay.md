# A relay within its allowed 1% of loss loses pay where few accounts are billed

Status: open

Known issue (Honest relays): A relay within its 1% loses up to a quarter of its pay where few accounts are billed, if that loss falls on only some subscribers of a stream.

**Found by.** The statistical trials; see [receipt-rights](../receipt-rights.md).

**Symptom.** Among 100 relays, half lose 1%. With a twentieth of the accounts billed and the loss on the quietest streams, the
worst kept 78% to 89% of its pay in four seeds. With every account billed and the loss in one burst an epoch, it kept 97% to 99%.

**Cause.** Receipts are a random sample, and the burn multiplies the loss that they estimate. The margin for its error was one
standard error of the count of lost messages. It left out the draw of the receipts, which is the larger part on a busy stream.

**Fixed where every account is billed.** The claim is now a Chernoff bound over both errors. The worst relay keeps 99.7% or more,
at a steady or a rising load. A relay that drops 10% and serves every auditor keeps about 68% of its pay in that network, from 60%.

**Tried and failed where few are billed.** Taking the billed accounts as a sample of all accounts raised the worst to 94% to 100%.
But with a tenth billed, a relay that drops 10% then kept 89% to 98%, from 66% to 70%. Its few receipts look like those of an honest
relay whose 1% fell on billed accounts. The loss is real for those accounts, and is bounded by their limits.

**Wrong guess.** A tenfold load for one epoch seemed to widen the error: the worst relay kept 86% to 91%. The simulated link loses 1%
of the *preceding* epoch length, which after a fall was 3.4% of the epoch that was paid. That relay is not within its allowance, so
the test now uses the few billed accounts.

**Fixed for loss on whole streams.** The larger error was not variance. Where no billed account read a relay's busy streams, the claim divided the loss on its quiet
streams by their deliveries alone. A receipt now stands at most for the subscriptions of its own position, and a position without a billed one counts as served. Its weight never
exceeds the earlier one, so free tickets raise no claim. Pay kept in the same network, as the range over ten seeds, or over four where marked:

| `delivery_loss_ms` | worst honest relay, a twentieth billed | median 10% dropper, a tenth billed | median total dropper |
|---|---|---|---|
| Before | 13% to 94% | 63% to 71% | 0% |
| A stream's billed accounts spread over its positions (four) | 91% to 100% | 65% to 72% | 0% |
| One factor for the share of positions with a billed account | 96% to 100% | 65% to 77% | 0% |
| No extrapolation (four) | 100% | 100% | 36% to 71% |
| **By position** | 100% | 66% to 80% | 0% to 6% |

**Cost.** A dropper that serves auditors is not charged for positions without a billed account. In `trials --pattern '^billed-tenth$' --divisor 4 --runs 4` the median 10% dropper
keeps 74% of its pay, from 69%, and so misses that experiment's target of 70%. The honest relay's promise has priority. Nothing changes where every account is billed.

**What remains.** Loss that differs among one position's subscribers. With a twentieth billed, the worst relay keeps 75% to 100% if its 1% falls on single subscribers, and 84% to 100% if it
falls on the start of bursts, in twelve seeds. One billed account of a busy position then stands for twenty, and sends the same receipt as if all twenty had its loss.
Adding that sampling error to the new claim left both relays 100%, but total droppers 25% to 50% and 10% droppers 89% to 97%. Adding it in proportion to each receipt's loss fixed
only the first pattern, and left total droppers 23% to 49%. Paying a relay that forwards nothing is the worse fault.

**No bug: loss in one burst, with every account billed.** In `trials --seed 20270109 --pattern '^honest-one_burst$'` at full scale, the worst relay with a poor link keeps 95.3%. The model limits a burst to 1% of the
preceding epoch length, and that relay's deliveries then halved. It lost 2.24% of the paid epoch, for which the rule burns 13.8%, and receipts burned 14.2%. The other two relays below 99% lost 1.41% and 1.52% of an epoch, and
the six in 60 runs at a twentieth of the scale 1.85% or more. None was within its allowance. The experiment still counts them, and so misses its target.
`TestBurstCostsPayOnlyInAnEpochAboveTheAllowance` in internal/sim/trials checks each epoch against its own loss. The worst in `no-sentinel-honest` kept 96.6% at 6c6c516c, and 99.3% later; that was not traced.

**Test.** `TestOpenBugs/allowed-loss-costs-pay` in internal/sim/trials, an expected failure in virtual time, now has the loss on single subscribers. Its former network passes as
`TestSmallNetworkKeepsItsPromises/allowed_loss_with_few_billed_accounts`, beside `allowed_loss_while_the_load_rises`.
`TestPositionWithoutBilledSubscriptionsCountsAsServed` and `TestFreeSubscriptionsRaiseNoClaim` are in internal/sponsor/withholding.

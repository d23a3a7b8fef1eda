# A relay within its allowed 1% of loss loses pay where few accounts are billed

Status: open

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

**Test.** `TestOpenBugs/allowed-loss-costs-pay` in internal/sim/trials, an expected failure in virtual time, and
`TestSmallNetworkKeepsItsPromises/allowed_loss_while_the_load_rises` for the fixed part.

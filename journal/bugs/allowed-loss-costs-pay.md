# A relay within its allowed 1% of loss loses up to a tenth of its pay

Status: open

**Found by.** The statistical trials; see [receipt-rights](../receipt-rights.md).

**Symptom.** Among 100 relays, half lose 1% in one burst an epoch, and the load is tenfold for one epoch. In four seeds
the worst kept 88% to 93% of its pay. At a steady load the worst kept 98% or more. With a twentieth of the accounts
billed and the loss on the quietest streams, it kept 54% to 88%.

**Cause.** Receipts are a random sample of the billed subscriptions, and the burn multiplies the loss that they
estimate. An estimate above 1% burns pay although the true loss is within it. Why a change of load widens the error was
not traced.

**Not fixed.** No fix was tried. A larger margin for the error would pay more to droppers; see
[confined-loss-stays-paid](confined-loss-stays-paid.md).

**Test.** `TestOpenBugs/allowed-loss-costs-pay` in internal/sim/trials, an expected failure in virtual time.

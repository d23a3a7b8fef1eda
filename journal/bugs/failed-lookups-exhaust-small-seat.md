# A seat with a small budget misses a refusing relay whose name often fails to resolve

Status: open

Known issue (Droppers): Where the pool affords only small juries, a relay that refuses half of its subscriptions and fails half of its lookups can stay.

**Found by** the [review of loosened checks](../loosened-checks.md). fd7c6ec3 raised the seats' budgets 1.6 times in two tests of [an earlier fix](fixed/frequent-failed-lookups-delay-ejection.md).

**Promise.** P3. The court gives a counting seat 48 to 650 messages, by the pool's level.

**Symptom.** In the model of one seat, on a fast stream, with 250 messages: the seat's two juries do not eject in 57 of 100 cases, where the test allowed a third. With a fifth of the lookups failing it is 9 of 100, for a bound of 3%.
With 400 messages it is still 47 of 100, which the test's 100 trials do not refute. On a slow stream, with 70% of the lookups failing, 1,400 messages miss 8 of 50 for a bound of 1%.
An ejection needs 13 of 21 seats. Whole networks were not run.

**Cause.** Not traced. That commit changed which confirmations eject.

**Test.** `TestSmallSeatEjectsARefusingRelayOfAFastStreamDespiteFailedLookups` and `TestFailedLookupsShieldNoRefusingRelay` in internal/audit, expected failures at the former budgets.

# A seat with a small budget misses a refusing relay whose name often fails to resolve

Status: open

Known issue (Droppers): Where the pool affords only small juries, a relay that refuses half of its subscriptions and fails half of its lookups can stay.

**Found by** the [review of loosened checks](../loosened-checks.md). The test of [an earlier fix](fixed/frequent-failed-lookups-delay-ejection.md) gave a seat 250 messages, and fd7c6ec3 raised that to 400.

**Promise.** P3. The court gives a counting seat 48 to 650 messages, by the pool's level.

**Symptom.** In the model of one seat, on a fast stream, with 250 messages: the seat's two juries do not eject in 57 of 100 cases, where the test allowed a third. With a fifth of the lookups failing it is 9 of 100, for a bound of 3%.
An ejection needs 13 of 21 seats. Whole networks were not run.

**Cause.** Not traced. That commit changed which confirmations eject.

**Test.** `TestSmallSeatEjectsARefusingRelayOfAFastStreamDespiteFailedLookups` in internal/audit, an expected failure at 250 messages.

# A seat with a small budget missed a refusing relay whose name often failed to resolve

Status: fixed

**Found by** the [review of loosened checks](../../loosened-checks.md). fd7c6ec3 raised the seats' budgets 1.6 times in two tests of [an earlier fix](frequent-failed-lookups-delay-ejection.md).

**Promise.** P3. The court gives a counting seat 48 to 650 messages, by the pool's level.

**Symptom.** In the model of one seat, on a fast stream, with 250 messages: the seat's two juries do not eject in 57 of 100 cases, where the test allowed a third. With a fifth of the lookups failing it is 9 of 100, for a bound of 3%.
With 400 messages it is still 47 of 100, which the test's 100 trials do not refute. On a slow stream, with 70% of the lookups failing, 1,400 messages miss 8 of 50 for a bound of 1%.
An ejection needs 13 of 21 seats. Whole networks were not run.

**Cause.** A seat voted as soon as it had enough misses and none of them had a route. A small seat needs two, so that happened by chance in about half of the seats, whose votes could then only suspend.

**Fix.** It votes on such misses early only if it has twice as many, and no sample was served. Otherwise it goes on to its last sample. The two juries now miss 2 of 100 at 400 messages, 29 of 100 at 250,
and none of 50 at 1,400.

**Wrong guess.** That the budget ran out.

**Cost.** A relay whose WebSocket URL alone does not resolve is suspended later, because each jury takes its whole epoch.

**Tests.** `TestSmallSeatEjectsARefusingRelayOfAFastStreamDespiteFailedLookups` and `TestFailedLookupsShieldNoRefusingRelay` in internal/audit, at the former budgets too.

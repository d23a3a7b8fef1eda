# A burst of false reports delays a dropper's first test

Status: open

Known issue (Droppers): A dropper that starts while liars report all other relays can wait over an epoch for its first test.

**Found by** the author of the [sequential search](../sequential-search.md), which introduced it.

**Symptom.** In the experiment `liars`, one dropper was first sampled after 1,000 s, with 73% of the budget unspent. The target is an ejection within 330 s. It was still ejected within three epochs.
Among 100 relays with liars, 24 droppers were ejected after 170 to 580 s, and in release 77964582, whose trials had weaker liars, after 160 to 560 s.

**Cause.** Each kind of test has an account of 8% of the refill. The liars' reports empty it, and a dropper with as many reports is not told from their victims.

**Not tried.** An account could borrow while the budget is nearly full. Liars would then hold the budget at that level, so it needs the trials of waves with liars.

**Test.** `TestDropperGetsATestDuringABurstOfFalseReports` in internal/audit, an expected failure.

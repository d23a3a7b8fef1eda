# Two audiences that overlap between an issuer's ticks can each claim a relay's outage

Status: open

**Found by** an independent test of the fix of [brief-subscriptions-multiply-outage](brief-subscriptions-multiply-outage.md).

**Symptom.** One audience replaces another between two ticks, and a relay is paused for 4.0 s while both are connected. In two runs on real processes the receipts claimed 6.2 s and 4.5 s,
and burned the pay for 5.05 s and 3.3 s. The excess is at most one tick, a twentieth of an epoch.

**Cause.** No tick counts both audiences, so the shares of each add up to 1.

**Rejected on paper.** Measuring the overlap from all receipts lets a dropper's account dilute the claims. Counting each released lease for one more tick pays droppers more wherever subscriptions are short.

**Not tried.** Recording each relay's greatest billed load between two ticks.

**Test.** `TestAudiencesThatOverlapBetweenTwoTicksClaimAnOutageOnce` in internal/issuer is an expected failure.

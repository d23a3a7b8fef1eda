# Two audiences that overlap between an issuer's ticks can each claim a relay's outage

Status: fixed

**Found by** an independent test of the fix of [brief-subscriptions-multiply-outage](brief-subscriptions-multiply-outage.md).

**Symptom.** One audience replaces another between two ticks, and a relay is paused for 4.0 s while both are connected. In two runs on real processes the receipts claimed 6.2 s and 4.5 s,
and burned the pay for 5.05 s and 3.3 s. The excess is at most one tick, a twentieth of an epoch.

**Cause.** No tick counts both audiences, so the shares of each add up to 1.

**Rejected on paper.** Measuring the overlap from all receipts lets a dropper's account dilute the claims. Counting each released lease for one more tick pays droppers more wherever subscriptions are short.

**Fix.** The issuer logs each billed lease's start and end (internal/issuer/lease_changes.go). The weighing undoes that log from each tick, and so finds the load that a tick
at any moment would have counted. A lease that neither tick counted stays out of it. For a pause of 5.0 s, receipts claimed 6.6 s before the fix and 4.4 s after it.

**The same mistake across issuers.** An issuer learns another's audience up to half an epoch late, so the short audiences of two streams with different home issuers each claimed
the whole outage: 9.2 s for a pause of 5.0 s. A claim now raises the sum of all issuers at most to the outage that its own issuer's receipts show (`limitRelayOutages`), and the
pause cost 4.2 s. That needs rules 3.

**Cost.** 32 bytes for each start, renewal and end until the next tick, and a longer receipt log. Where audiences come and go, the peak is higher than its twenty samples were, so claims are lower.
Outages that different issuers' audiences had at different times count as the greatest of those issuers' sums.

**Limit** (read). An overlap is missed if the first audience's stream closes, and its leases are still held at the next tick.

**Tests.** `TestAudiencesThatOverlapBetweenTwoTicksClaimAnOutageOnce` in internal/issuer, and `TestAudiencesThatOtherIssuersHaveNotCountedClaimAnOutageOnce` in internal/withholding.

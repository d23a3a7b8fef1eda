# Subscriptions between two ticks of an issuer multiply a relay's outage

Status: fixed

**Found by** an independent test of the clients and issuers.

**Promise.** A pause costs an honest relay at most its pay for that time.

**Symptom.** With `T` = 100 s, 100 billed accounts each run `subscribe` for 4 s, and a relay is paused for 2.9 s meanwhile. Receipts withhold its pay for 21.9 s and 57.7 s in two runs,
and for 35.5 s in the second release. If a tick falls within the subscriptions, they withhold 1.1 s. By default ticks are 30 s apart.

**Cause** (read). `measurePeaks` (internal/withholding/weight.go) knows only the subscriptions that a tick showed, and those that came from another issuer. So each of these receipts
weighs as the whole relay, and 20 outages add up. `MaxRelayOutageMs` does not limit the sum, because it scales a brief receipt's outage to the epoch.

**Fix.** A receipt that covers less than a tick is a share of the brief senders that ran at the same time, if those outnumber the peak. Their outages count only beyond those of the
other senders (internal/withholding/brief.go). The pause then cost 1.1 s.

**Rejected on paper.** Adding the brief senders to everyone's peak lets a dropper's own account dilute all claims, since a sender states its own probability. Ignoring them makes
refusals of short subscriptions free.

**Cost.** Outages of brief and of long subscriptions at different times count as the greater of the two sums. Longer subscriptions [could still outnumber the peak](overlapping-audiences-double-outage.md).

**Test.** `TestSubscriptionsBetweenTwoTicksClaimAnOutageOnce` in internal/issuer.

# A relay that drops in rare periods, or only for some subscriptions, can stay

Status: open

**Found by.** A review that devised adversaries from the documentation; see
[unlisted-adversaries](../unlisted-adversaries.md).

**Symptom.** Five of 100 relays skip the batches of subscriptions older than 120 s, for 15% of every 900 s. Four or five
stayed beyond three epochs, in four seeds. At full scale, loss that is confined to bursts, busy streams, a few
subscribers or old subscriptions was ejected in 98.1% to 98.95% of trials, where 99% is promised.

**Cause.** Reports start the samples, and time lowers the suspicion. A sample must first age before it can see this
loss, and by then the period is over.

**Not fixed.** Aiming aged samples at the streams that reports name helped against other strategies, but not this one.
No further fix was tried.

**Test.** `TestOpenBugs/confined-loss-escapes-samples` in internal/sim/trials, an expected failure in virtual time.
`TestSmallNetworkKeepsItsPromises` is its control.

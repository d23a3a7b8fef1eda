# A relay that drops in rare periods, or only for some subscriptions, can stay

Status: open

Known issue (Droppers): A relay that drops in rare periods, or only for some subscriptions, can outlast three epochs.

**Found by.** A review that devised adversaries from the documentation; see
[unlisted-adversaries](../unlisted-adversaries.md).

**Symptom.** Five of 100 relays skip the batches of subscriptions older than 120 s, for 15% of every 900 s. Four or five
stayed beyond three epochs, in four seeds. At full scale in the second release, loss that is confined to bursts, busy streams, a few
subscribers or old subscriptions was ejected in 98.1% to 98.95% of trials, where 99% is promised.

**Cause.** Reports start the samples, and time lowers the suspicion. A sample must first age before it can see this
loss, and by then the period is over.

On bursty streams the same holds for `on_off` droppers. Among 300 relays with 60 s epochs, whose streams are active for a fifth of the
time, 73 of 192 that lost 12% were ejected in time, with audit messages at 0.83%. A sample fails only if a burst and a period of loss
meet in its window, which about one in forty does. With over four times the audit traffic, 81 of 96 were ejected.

The unchanged relay can do the same with [a low `bandwidth_mbit`](low-bandwidth-escapes-samples.md).

**Tried and failed.** All in virtual time.

| change | result |
|---|---|
| Keep 60 aged samples an epoch open for two epochs after a burst of reports | 7 of 20 in the first case, from 0, for 0.1% more audit messages. 150 gave 9 of 20 |
| Give half of the sentinel's samples to the streams that reports and failures name | `stream_selective` 30 of 32, from 25; bursty `on_off` 52 of 192, from 67, because a reported burst is over |
| Remember an estimated loss for two epochs, and act on a lower one | Bursty `on_off` 76 of 192, from 73 |
| Search faster while the bucket is over half full | 28 of 96, from 26 |
| [Bound long samples, and leave more of a small bucket](fixed/long-samples-empty-the-budget.md) (kept) | 73 of 192, from 67 |

**Test.** `TestOpenBugs/confined-loss-escapes-samples` in internal/sim/trials, an expected failure in virtual time.
`TestSmallNetworkKeepsItsPromises` is its control.

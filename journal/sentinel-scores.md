# Where the sentinel spends its samples

## Problem

With the [first policy of version 2](audit-policy.md), a 10% dropper took a p50 of 173 s and a p99 of 295 s, and half of the
`on_off` droppers among 300 escaped. Splitting one run's spending by target showed why: the six droppers got 38,000 of about
230,000 messages. The rest went to honest relays, mostly to the 5% that lose 0.9%. On real processes, complaints even outranked
failed samples once the bucket was low.

All figures are trials at a tenth of full scale (`--divisor 10`), while the budget and the model were changing too. A row has
70 to 180 droppers, so its p99 is nearly a maximum. Compare only within a table.

## Design

Every score is a sum of log likelihood ratios, and a sampling rate is exponential in it. A relay then costs in proportion to the
logarithm of its suspicion, and its rate decays as `1/t` with no state that ends the audit.

| question | score |
|---|---|
| Do reports arrive faster than this relay's usual rate, and than the average relay's current one? | Two, for a fast and a slow excess |
| Are batches lost independently? | Steady: 2.3 for a skip, -0.1 for a delivery |
| Do whole samples fail? | Confined: the lost share of a sample, less 4% |
| How many allowances did it lose in the last epoch? | An estimate that only time lowers |

## The headline

First we gave the sentinel nine times its budget, to see what money cannot buy.

| step | p50 / p99, s | messages for a dropper |
|---|---|---|
| Likelihood scores alone | 145 / 238 | 28,300 |
| Rapid samples with their own e-process, no control for an empty window, each loss passed on at once, and an allowance that follows falling message rates | 146 / 211 | 20,500 |
| Exposure falls with the square root of a stream's overhead | 146 / 209 | 16,800 |

With the real budget, every long tail that we traced was an empty bucket, and each had another cause.

| cause | p50 / p99, s | fix |
|---|---|---|
| Each report raised the scores again, so a poor link was never cleared | 205 / 307 | Only a new peak of the report score counts |
| Liars all report in the first minute, as they do on real processes | 235 / 501 | Reports count against the average relay's current rate |
| Aged samples took half of the honest relays' cost, because a result takes 220 s | 208 / 467 | Windows of 8 messages, not 24, and a lower score from reports |
| The rapid rate fell with the fill, so the slowest droppers got the least | 175 / 349 | Full rate until the bucket is half empty |
| All of them fixed | 141 / 211 | |

## Confined and intermittent loss

| option for `on_off` among 300 mixed droppers | ejected in time |
|---|---|
| The confined score alone. It peaks just after each period of loss, and is lowest when the next begins | 4 of 12 |
| The e-value as a floor. One failure of an honest relay then bought 1,400 messages an epoch | 10 of 12 |
| The same with a lower floor, and a rate held for as long as outage reports have recurred | 11 of 16 |
| The loss estimate in place of both | 12 of 16 |
| And a third measure: the opening loss on fast streams, the anchored loss on slow ones | 14 of 16 |
| And convictions at full rate down to half of the bucket (chosen) | 23 of 24 |

One of these droppers had 94 failed samples and still no proof. Each of the two measures saw only half of its loss well, and an
average of two e-values does not add their evidence. A slow conviction also costs more than a fast one, because every epoch is
charged a whole allowance.

Speed competes with these convictions: rapid samples took 77,000 messages of one mixed run. Reserving by the current spending, or by
the number of relays with many reports, stopped rapid samples in the headline too (p99 327 to 467 s), because poor links look the
same for a minute. Counting only outage reports separates the two cases, and left 14,000.

A dropper that fails only old feeds of its fastest streams sees through samples that age as a backup link.

| long samples, which age on the live feed | ejected | headline, two slowest of 180 |
|---|---|---|
| On any stream | 4 of 12 | 207, 206 s |
| On the streams that reports name | 4 of 24 | |
| At the price of an ordinary aged sample | 22 of 24 | 423, 324 s |
| And only where reports concentrate on few streams (chosen) | 34 of 36 | 305, 211 s |

## Ablations

One number at a time, with seed 21: 108 headline droppers, 54 among 15% liars, and the 181 of `mixed-300` that show more than path
faults. Most numbers have a wide optimum. Rapid samples buy about a minute, for four times the messages.

| change | headline p50 / p99, s | liars | mixed, with their outcome |
|---|---|---|---|
| None | 137 / 195 | 142 / 257 | 180 |
| `steadyReportRate` 150 to 50 | 140 / 193 | 144 / 203 | 181 |
| `confinedReportRate` 15 to 40 | 140 / 201 | 141 / 239 | 180 |
| `convictionRate` 7,000 to 3,500 | 136 / 197 | 140 / 203 | 180 |
| `maxSearchScore` 7 to 5.5 | 136 / 188 | 144 / 322 | 181 |
| `rapidScore` 12 to 15 | 138 / 195 | 144 / 232 | 180 |
| `convictionLoss` 2.2 to 4 | 135 / 178 | 140 / 253 | 175 |
| No rapid samples | 196 / 258 | 200 / 344 | 180 |
| `recentEpochs` 0.02 to 0.5 | 135 / 194 | 257 / 403 | 181 |
| `searchMessages` 50 to 0, which matters only in a pilot | 137 / 195 | 142 / 257 | 181 |

## Wrong guesses

- We expected more report rights, or reports sent directly to the sentinel, to be necessary. Reporting at 1% of loss in place of
  2% was enough (p99 with liars 563 s to 386 s).
- Rapid samples without controls made a total loss slower than a partial one: p99 284 s. They now ask a control until a sample has
  shown both a skip and a delivery, which gives 92 to 103 s.
- Rates in messages emptied a pilot's bucket before the loss had exceeded one allowance. Spending the savings over at least half
  an epoch took its p99 from 1,122-1,657 s to 510-1,037 s.

## Open

- A relay that fails only established subscriptions, for 108 s in each 900 s, is not ejected. Samples would have to be open before
  each period, at about 2,000 messages an epoch for every relay with one unexplained outage (computed).
- When a sampler's window shortens, older samples overlap the newer ones for one window, and a loss in that time can count up to
  twice. The margin of the allowance covers the usual changes of a tenth.
- The package has about 120 numbers, and the aim was 60.

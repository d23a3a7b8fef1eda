# A jury on a record must see enough to slash

Only 1 of 150 ejected skippers lost stake. A seat on a record had 60 messages and 5 s on the fastest stream, saw about 25 batches, and assumed the whole allowance on that stream.

All figures are from `trials --pattern '^random$' --divisor 10 --runs 6`: 36 relays that skip 10%, with the cartel and its storm. Seeds 1, 2 and 811 were used for tuning.

## Result

These precede the sentinel's sequential search. Old and new ran alternately.

| seed | slashed, before and after | ejection p50 | p99 | audit messages |
|---|---|---|---|---|
| 821 | 0%, 97% | 148 s, 200 s | 332 s, 421 s | 0.60%, 0.63% |
| 822 | 0%, 94% | 147 s, 195 s | 261 s, 290 s | 0.64%, 0.67% |
| 823 | 0%, 92% | 159 s, 206 s | 250 s, 335 s | 0.61%, 0.61% |
| 821, `headline`, whose droppers serve jurors | | 145 s, 185 s | 242 s, 296 s | 0.61%, 0.63% |

With that search, and the final limits on the budget: Seed 831: 94%, with a p50 of 195 s. Seed 832: 94%, with a p50 of 205 s. Seed 833: 94%, with a p50 of 195 s.

A slash thus costs about 50 s, because an ejected relay has no stream left to sample. A seat spends about 300 messages in place of 40.

## Steps

Each row adds to the one above, on seed 1.

| change | slashed |
|---|---|
| Streams drawn by their deliveries, and a product of bets on each sample's share of skips; 200 messages in 18 s | 22% |
| 400 to 600 messages, in 18 to 48 s | 36% to 50% |
| 12 seats that err with 0.04, or 13 with 0.08, in place of 11 with 0.004 | 50%, 44% |
| The product runs in the order of the openings, so later running samples cost nothing | 69% to 72% |
| A short pool gives a part of the budget, not nothing; 450 messages in 60 s | 78% |
| A window waits for its next frame; or windows of 12 messages and a smaller bet; both | 92%, 94%, 97% |
| A batch that several samples lose counts once | 94% |
| Skips within one allowed burst do not suffice | 89%, and 81% on seed 811 |
| 90 s at a lower rate | 92% on seed 811, as with 600 messages |

With an ample budget, 11, 12 and 13 seats slashed 25 of 30, 26 of 28 and 25 of 31 of the relays whose juries got it. The 11 took 46 s longer at p99 than the 12.

## Small networks

With ten droppers among 200 relays and 40 s epochs, the larger juries left one dropper unaccused. Reserving a third of the pool for the sentinel did not get it ejected in time, and lowered the slashes of seed 831 to 56%. A jury now spends at most a
sixteenth of the capacity, so a network under about 6 million deliveries an epoch keeps the former seats, and rarely slashes. That run is marginal: it still lost the dropper until small seats had their former test again.

## The bound

The former test, which small seats keep, looks at a Poisson tail after every sample, and ignores a juror's several seats. The product is valid at any stopping time, and for loss on any streams.
Neither covers loss that subscriptions share. The last two rules came from testing that in the model of one seat:

| honest relay | wrong observations of 300: the product alone | with distinct batches | with the burst rule too |
|---|---|---|---|
| Loses every hundredth batch for all subscriptions | 91 | 0 | 0 |
| Loses its allowance in one burst as the seat starts | 299 | 298 | 0 |

The bound is unchanged only for loss at random times. A tester found that a relay which spends its 1% by losing every tenth batch for 60 s is observed by 4% of the former seats, and by all of the new ones.
For that minute it is a dropper, so any test that slashes within it does the same. A slash then also needs a false record, and so a dishonest sponsor.

## Wrong guesses

- That a seat lacked only messages. Most failures were relays whose streams were idle at that moment, far below their reported rate. Time helps there.
- That an empty sample could be neutral. A relay may spend its allowance on the one stream that is active.
- That `headline` would show the gain. Its droppers serve jurors, so a seat needs a rule to give up early.

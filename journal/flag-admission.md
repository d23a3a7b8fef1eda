# Which flags get a panel

## Problem
Colluders file 500 flags a minute. A jury that acquits costs about 5,000 messages, and all panels together may spend
3.5 million in three epochs, against 15,000 false flags. Without a sentinel, a real flag must get through that queue.

All figures are virtual-time trials at full scale, without a sentinel: 60 droppers at 10%, 2,400 colluding relays with
15% of stake, `streamjury-sim trials --pattern '^random-no-sentinel$' --runs 6`. They do not depend on the machine.
[peers-and-juries](peers-and-juries.md) has the later changes to the price, the allowances and the peers' checks.

## First design: clean flaggers first (06f67cb, replaced in bf87ea0)
Flags from a relay with no recent loss could use 30% of the budget, the others 5%. I assumed that the colluders' clean
records would run out cheaply. They have 2,400 of them, and a screening costs 800 messages, so their first wave took the
whole class, and the sliding window kept it empty for three epochs. One run: 88% of droppers ejected in time.

## Queue orders
Measured at 1310ccd. The last two rows set `colludingStakePercent` to 0, and the last also makes `getFirst` return the
oldest case.

| order | ejected in 3 epochs | p50 | p99 | audit share |
|---|---|---|---|---|
| **heaviest first, with a price in stake** | 100% | 322 s | 729 s | 0.40% |
| heaviest first, no price | 98.1% | 615 s | never | 0.69% |
| first come, first served | 49.2% | 1,854 s | never | 0.70% |

Order alone is not enough: before the droppers start, the heaviest flag in the queue is a false one, and it spends the
budget. The price asks for so much weight that 15% of all stake, spent at that price, would not exhaust what remains.
Split colluders fall below it; concentrated ones run out of stake that has its full weight. A flag below the price can
still be heard from a 3% class. Real machines showed that nearly all false flags then expired for free, hence the filing
fee.

## Screening
`--pattern '^compare-(no-)?screening'` at 1310ccd.

| screening | p50 | p99 | audit share |
|---|---|---|---|
| none | 405 s | 918 s | 0.28% |
| 2 of 5 | 419 s | 937 s | 0.51% |
| 3 of 5 | 334 s | 706 s | 0.41% |
| **3 of 7** | 322 s | 729 s | 0.40% |

I expected screening to cost time and save traffic. It does the opposite. Without it the price is that of a jury, so
fewer false flags are heard, but a real case waits for several backers. With 2 of 5, colluders alone pass 16% of their
flags, and those juries shrink the allowance of real ones. 3 of 5 and 3 of 7 do not differ beyond noise. We kept 3 of 7
because colluders alone can dismiss a real case in 0.1% of draws instead of 2.7%, and that costs honest deposits.

## Accounting mistakes
- Charging each seat its own claim, and a silent seat its whole allowance, let colluders and early verdicts exhaust the
  budget on paper. Claims are now capped at 1.25 times the median.
- Evidence waited for budget like any case. In the first real demo four false screenings blocked three sentinel records
  for three epochs. Evidence now never waits; the sentinel's budget bounds it. Its jury shrinks to what the budget
  has left, because a very small network otherwise exceeded 1%.
- Counting a dismissed screening as a prior case let colluders lengthen, and so weaken, the jury of their own dropper.

## Peers
With 300 droppers and no sentinel, the misses were relays whose traffic goes to two to five subscribers, so that one or
two reports are all there is. A peer's allowance is about one check in three epochs.

| change | ejected in time |
|---|---|
| peers' token bucket, of which only half can be spent at once (bf87ea0; 600 trials) | 94.7% |
| among other changes, a window in place of the bucket, and reports sent to more relays (45ab346; 2,400) | 98.5% |
| a check that saw loss expires early (7ea3bfa; 2,400) | 99.9% |

Sending a departure's report to more relays gains nothing by itself for 60 droppers (p99 687 s without, 729 s with,
within noise). With five recipients and the old expiry it used up the peers sooner and gained nothing for 300 either.

## Cost of a round
Sorting 3,000 waiting cases in every seal took 45 s of a 105 s replay of one day. Weights are now fixed when a flag is
filed, and a seal scans one array.

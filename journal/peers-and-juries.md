# Peers and juries without a sentinel

## Problem
Without a sentinel, random 10% droppers had a p99 of 773 s against a target of 700 s, the storm added 210 s to it, and
half of a mixed set of droppers was never ejected. Yet audit traffic was only 0.42% of the allowed 1%.

The figures are virtual-time trials at full scale and do not depend on the machine:
`streamjury-sim trials --pattern '^(random|compare-mixed)-no-sentinel$' --details`. Intermediate figures are from seed 1
with 5 runs, which is 40 droppers of each strategy, so a difference of two or three is noise. The histories of the
slowest droppers, with each juror's samples, explained more than any parameter sweep.

## Result
120 mixed droppers at once, required outcome within three epochs:

| strategy | before (440fd80; seed 1, 24 each) | 43cc777 (seeds 6 to 8, about 240 each) |
|---|---|---|
| random, corrupt, receipt_padding | 100% | 99.9% |
| stream_selective | 92% | 99.6% |
| late | 67% | 99.6% |
| join_and_leave: loses money | 0% | 99.6% |
| fake_outage, for good | 83% | 98.3% |
| subscriber_selective | 0% | 96.2% |
| on_off | 0% | 95.0% |
| burst_only | 74% | 94.0% |
| fake_outage, 11% of the time | 38% | 58.3% |
| case_aware | 0%; about 9% loss | 54.6%; 2.9% loss at the median |

| 60 random droppers, p50 and p99 (43cc777, 15 runs) | seed 6 | seed 7 | seed 8 |
|---|---|---|---|
| with the storm | 256 s, 438 s | 274 s, 474 s | 265 s, 496 s |
| without it | 260 s, 519 s | 268 s, 486 s | 263 s, 456 s |

The margin for [audit traffic](#audit-traffic) came after these runs. With it (7187788, seed 6), random droppers have a
p99 of 444 s in 8 runs. Of 96 each, in 12 runs: join_and_leave 96, stream_selective 94, for good 94, late 93, on_off 91,
11% outages 48 and case_aware 48; subscriber_selective 89 of 95, and burst_only 77 of 85.

One run each on real processes exited 0: `droppers-without-sentinel.toml` with 4 of 4 droppers ejected within 35 s, and
`reference.toml` without a sentinel, with three random 10% droppers ejected within 34 s. Both ran before 43cc777.

## What was wrong, and each step
**Every test ended at its first clean stretch.** A check of 36 deliveries or a screening of 40 fits between two periods
of on_off. All three roles now sample through the next period, at a rate that decays as 1/time. That costs a false
screening about as much as before.

**A fixed rate cannot serve both steady and periodic loss.** Steady loss needs a high rate for speed, and periodic loss a
low one for a whole epoch. Jurors now use the sentinel's product test with one scale, which is sound at any rate. By
calculation it needs about 15% more misses than the exact Poisson tail, but it counts every message of a window, and bursty
streams fill only half of the windows.

| step | random p99 | on_off | subscriber_selective | late |
|---|---|---|---|---|
| new policies, old jury sizing | 846 s | 12 | 8 | 1 |
| juries share the budget including reservations; price 60%; long windows | 655 s | 32 | 37 | 14 |
| grace 60% instead of a third; rechecks of failed streams | 638 s | 30 | 32 | 23 |
| fast only while the evidence is ahead of the spending | 649 s | 35 | 36 | 24 |
| peer budget by urgency; failures weighed by messages | 618 s | 37 | 38 | 28 |
| a short fast period after any miss; busiest stream rechecked | | 37 | 39 | 35 |

Each row adds to the one above, and several bundle changes, so these are not separate gains. Measured alone: the longer
grace, with a smaller cut-off for pending seats, took second juries from 43 or 62 of 300 to 9.

**The storm's delay was reservations, not traffic.** False juries reserved their whole allowance, so real ones got 600
messages a seat while 1.3 million of 3.5 million were spent. Raising the price from 40% to 60% of a screening's
reservation halved the false screenings (530 to 290).

**Equal shares broke 300 droppers.** The first hundred juries took 1,500 messages a seat, and only 60% of
`plain-no-sentinel` was ejected in time. The number of screenings in the last `T/20` tells the two loads apart before the
first jury (about 10 against 50); counting it gave 88%. Windows of 2.5 messages, a smaller scale and a lower fast rate
for small budgets then gave 100%, at 7,000 messages a conviction. When the budget is short, hearing the oldest case first instead of the best backed
took plain droppers among 300 mixed ones from 228 to 236 of 240.

**Peers checked the wrong relays.** In one run honest relays caused 120,000 reports of loss. Only about 300 showed a stale
head, or three misses at over 4%, whereas each random dropper caused over 20 in its first minute. Reports now weigh by
that, and a secret threshold thins the peers. Droppers that shared a busy stream used up the same peers for 300 s, which
was the slowest percent of the random droppers; checks that found a fault no longer block the next.

**Late messages looked like two long outages.** With a hundred streams, a stream that failed is rarely sampled again, so
nothing ended the outage and both were excused. Jurors now recheck a failed stream.

**join_and_leave** refuses its jurors. A jury on a charge of dropping lasted `T`, too short to prove more than a permitted
outage, and only suspended it. Every jury now has `2 T`, and an [ejection](ejection-money.md) costs money.

**case_aware** cannot be convicted by any panel, so the aim is to keep its case open. Screenings of `T/2` left it 5.6%
loss, and repeat screenings of `2 T` about 3%. We rejected a longer open case without samples: it would satisfy this
adversary's rule and no real one, and would let colluders shield a dropper.

## Audit traffic
We had measured P4 only with a cartel, whose 2,400 relays check nobody. Without one, 280 mixed droppers reached 1.19%
(`compare-no-cartel-no-sentinel`): a check costs more than a peer's allowance, and 6,000 peers checked at once.

| change | worst three epochs |
|---|---|
| a clean check of short gaps ends after 35 samples; less overdraft | 1.07% |
| peers defer checks while 92% of the court's budget is committed | 0.97% |
| later changes for on_off and outages, at 85% | 1.03% |
| at 78%, without any overdraft | 0.99% |
| at 70%, with overdraft for loss | 1.02% |
| **at 79%, and juries leave a tenth of the budget** | **0.98%** |

The early end assumes that a subscriber of an on_off dropper rarely reports 3 to 5 misses at over 4%. Some do, so a
relay that is reported again after a clean check gets the long one.

In `scenarios/small-network.toml`, juries on records spent 1,500 messages of a budget of 700. They now shrink to what
remains, at the cost of the slash. At full scale 952 of 954 such juries still got their whole allowance. With the sentinel's
own changes, the worst of 40 runs is now 0.84% there and 0.97% in `scenarios/sparse.toml`.

## Wrong guesses
- A larger seat budget was to make juries faster. From 900 to 1,800 messages it did not: the allowance sets a floor of about
  110 s, and the slowest of 14 jurors decides.
- A peer took the reports for a first miss, to flag on_off one period sooner. Liars could then make it flag an honest
  relay's single burst in 30% to 49% of checks. Removing that cost on_off about 3 points.
- Shorter windows at a higher rate during a stall changed nothing (26 of 40 either way). Neither did 360 messages for a
  screening seat together with a higher idle rate for jurors.
- The worst honest pay was not lost to accusations but to [rounding](settlement.md#rounding).

## What remains
- A declared stall counts only with a witnessed message. On mostly idle streams a 22 s outage yields about one allowance of
  evidence, two outages are excused, and five take 1,000 s, which leaves no time for a second jury.
- The schedules cover periods up to `T/2`. With `period_s` 70, on_off and 11% outages reached 37 and 22 of 40; with 400, 29
  and 0 (ac5d75a, seed 3).
- The budget does not pay for 300 mixed droppers: `compare-300-mixed-no-sentinel` has 59% in all, and almost no late one.
- With 200 relays (`droppers-without-sentinel.toml`), subscriber_selective is ejected in time in 78% to 88% of virtual runs.
  It cuts off about five subscribers, and the budget has no room for a second jury.

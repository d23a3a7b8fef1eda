# The sentinel searches instead of clearing

## Problem
The [first sentinel](sentinel-admission.md) took one suspect at a time from a queue, audited it, and cleared it. At 440fd80
it missed P3 at full scale (seed 1: old_subscriptions 97.9%, on_off 98.2%, burst_only 98.6%), and both real runs of
`scenarios/reference.toml` had an on_off dropper past its limit of 135 s.

The slowest droppers' histories showed one cause in several forms: the audit was a state machine, and a dropper escaped
whenever it was in the wrong state.

- A clean audit of 2 to 5 s fitted into one clean period. It then discredited the dropper's honest reporters and doubled the
  score that the next audit needed.
- An aged audit replaced the fresh one, so an on_off dropper went unsampled for up to 1,800 s.
- A rate that changed with time drew its next opening time again at every poll, including the poll at which a sample was
  due. One audit took 299 samples in 1,446 s. That was a plain bug, and tuning had hidden it.

Figures below are virtual-time trials, `streamjury-sim trials --pattern '^mixed$' --runs 6` on seed 1 unless stated, so a
row has 120 trials of each strategy and a difference of one or two points is noise. Rows add to one another, and the other
auditors changed at the same time.

## The idea
For a target that each sample finds with a fixed probability, the best use of a search budget gives each place an effort in
proportion to the logarithm of its prior over a common price (Koopman's allocation). So there is no queue and no clearing:
every relay above the price is sampled, slowly, for as long as its suspicion lasts. Spreading the samples over time makes
the probability of a miss about 10% for every time pattern. If liars accuse everyone, the search degrades to an even sample.

| version | all mixed | weakest rows | reference, p99 | 100,000 liars, p99 |
|---|---|---|---|---|
| queue and triage (440fd80; 15 runs) | 99.4% | old_subscriptions 97.3%, on_off 97.7% | 77 s | 960 s (seed 20270108) |
| search, with aged and witnessed series beside the fresh one (b06dc6c) | 97.7% | fake_outage 75%, old_subscriptions 94% | 33 s | 481 s |
| failures weighed by messages (be33725) | 98.4% | fake_outage 85% | | |
| an empty window ends a declared outage; 50% kept for slow convictions | 99.4% | burst_only 96.5%, fake_outage 96.7% | | |
| the rate limit follows the loss seen; a report buys samples again after a miss | 99.7% | fake_outage 96.7% | | |
| a surge of 2,500 during outages (26c2ec6) | 99.9% | old_subscriptions 99.2% | 21 s | |

The last row also changed the scope of burst_only; see below. [An independent review](audit-soundness.md) then found faults
in the availability test, and [guarantees](../docs/guarantees.md) has the final figures.

## What failed
- **Sound accounting made outages harder.** The old availability test allowed 1.2% of one epoch's samples over three epochs,
  and counted samples. That is too little for a relay whose 1% of loss is lateness. With an allowance for each epoch,
  recurring stalls fell from 99% to 63%, because two thirds of the windows on slow streams are empty and prove nothing.
- **I blamed the budget, and then the rate.** Neither helped. The outages were merging into one excused outage, since ending
  one needed three deliveries on the very streams that had failed. An empty window now ends an outage that the relay
  itself had declared.
- **Restarting an audit when reported traffic grew by 1.6** threw evidence away on noise: `late` fell to 87% in
  `unavailable-relays.toml`. Exposure does not depend on the rates, so only a change of streams justifies a restart. The
  availability test now survives a restart too, or a stalled relay was excused twice.
- **Stopping an aged test by time** (under 3 of evidence after 600 s) ended tests that were one round of results short:
  old_subscriptions 92%. It now stops by the loss that it has seen.
- **Capping a full window at four clean messages** was right against loss that takes whole windows, and wrong after a miss.
  On bursty streams a 0.6% link then gained credit, and honest relays took 2.6 million messages a run; uncapped, 1.8 million.
- **Multiplying a sampled fault into the suspicion** fed back into the price, which reached infinity. It is now a level.

## The headline figure
60 droppers at 10%, 3 to 6 runs each.

| variant | p50 | p99 | audit messages |
|---|---|---|---|
| rate in proportion to credit, up to 60,000 | 152 s | 268 s | 0.59% |
| **the rate anticipates further misses, up to 30,000** | 131 s | 210 s | 0.49% |
| windows of at most 12 s, or 6 s, instead of 30 s | 133 s, 136 s | 228 s, 279 s | 0.50% |
| windows of 15 s, up to 60,000, more of the budget | 127 s | 217 s | 0.60% |
| three times the anticipation, twice the credit for reports | 129 s | 226 s | 0.62% |

More money does not buy time. A result takes up to 30 s on slow streams, so a rate that doubles with each result lost about
50 s; that was the only large gain. What remains is the allowance itself (p99 97 s on this load), its margin of 1.2, a
quarter more for the tail, and one window. A p99 of 120 s is out of reach without giving up that margin.

## Small budgets
The first version spread a short budget over every conviction and finished none.

| `--scenario`, ejected in time | old | search | rates follow the balance, dearest pause | and a smaller first burst, 900 left for reports |
|---|---|---|---|---|
| `agreement.toml` | 100% | 89% | 100% | 100% |
| `small-network.toml` (audit messages) | 33% (1.10%) | 1% (1.41%) | 88% (1.19%) | 41% (0.93%) |
| `sparse.toml` | 87% (1.29%) | 53% (1.16%) | 59% (0.97%) | 73% (0.85%) |

At that size P3 and P4 conflict. P4 has no lower limit of traffic and P3 has one, so P4 wins. `sparse.toml` ejects fewer
droppers than before, and now stays within 1%.

## Short epochs with liars
Full scale hid three faults that a sweep of `scenarios/reference.toml` showed at once: its fault events removed, three
droppers of one strategy at 10% (fake_outage 12%), scenario seeds 1 to 12, three runs each, so 108 trials a strategy. Liars
keep the price at 25 to 50 there.

| strategy | before | after | cause |
|---|---|---|---|
| late | 94 | 108 | A late message fails one deadline after its sample opened. Successes were dropped once the outage seemed over, so the failure then joined the old, excused outage. |
| fake_outage | 101 | 108 | Reports of an outage weighed at most 100, under the price that starts a surge, so the first four outages went unsampled while the test's three epochs ran. Later episodes now weigh more, and the clock starts at the first failure. |
| old_subscriptions | 94 | 94 | Not solved. Each aged sample costs its age times the stream's rate, and three convictions take more than the search leaves (an estimated 37,000 messages). |

For old_subscriptions I tried windows of equal duration on all streams (67: the hot streams then have too few samples), 120
samples an epoch (84), and twice the allowance for first tests (84, although a relay with one hot stream gained, 75% to 88%).
The one figure that rose, 97, came from a smaller search, which every other strategy pays for under liars.

## Not solved: streams that are silent 95% of the time
A window there is empty, or full of one burst, so an independent observation costs about 40 messages instead of 4. Random
loss is still convicted cheaply. Selective, intermittent and late droppers cost 7,000 to 31,000 messages each, and 300 of
them exceed the budget.

- Four times the rate for relays with mostly empty windows lowered the result from 75% to 72%. It is kept only for audits that
  have seen a fault.
- Windows of one message, and a smaller search, both gave about 64%.
- Ending a window early and weighting the rest is unbiased only if the first messages of a burst are underweighted, and the
  empty windows cost as much as before. Not built.
- Not tried: hold one silent subscription on each busy stream, and open short samples only while it sees a burst. On paper
  that is five to ten times cheaper.

## A check that changed
A burst_only dropper used to be left out if it escaped *and* had lost under 9%, which is biased, and its measured loss
was inflated once its subscribers had left (10.4% for one whose streams had 2.7% of their traffic in bursts). It is now left
out by its streams' share of bursts, ejected or not. A small bias remains, because that share is counted only until the ejection. Runs are 300 s longer, so that a late first drop has its three epochs.

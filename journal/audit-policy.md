# One sampler, one e-process, one budget

## Problem

The first audit had about 340 tuned numbers, three loss tests, four sampling policies and four kinds of budget, and its
trials ran their own copy of the sampling code. It passed those trials and failed on real machines: after one epoch at a
hundred times the load its budget was gone, and 6 of 31 droppers were ejected in 40 minutes.

## Design

Peers, jurors and the sentinel are parameter sets of one engine, and a sample is a core of its own that production and
the trials both drive. Two choices were not obvious.

**How to count a skipped batch.** It shows no publish time, so a sample cannot ask whether it fell inside the window.

| option | result |
|---|---|
| Count what is detected inside the window | Sound, but sees 75% of independent loss in a window of four Poisson messages (computed) |
| Prorate a run by time | Unsound: a relay that spends its 1% on the first message of bursts is overcounted by up to 1 + ln(silence / window) |
| End with a Ping | Two more messages, and a relay may lie in its Pong. Commit "Age long samples before they count, and try a Ping at a window's end": p50 191 s and p99 323 s with it, 178 s and 269 s without |
| Count each run that follows a frame inside the window | Chosen: exact exposure, from signed frames alone. A connection that gets nothing has no such frame, so a second measure counts the loss before the first delivery, dated by a control relay |

**The budget stores a fraction, not an amount,** and its cap counts frames. A change of load then leaves neither savings
nor debt.

## Ablations

All use seed 1 at a tenth of full scale (`--divisor 10`), while the code was changing, so compare only within a row. The
headline rows have 48 to 120 droppers, and their p99 is close to a maximum. The mixed rows have 10 to 30 droppers of
each strategy. Most numbers were varied in groups, not alone.

| change | before | after |
|---|---|---|
| The search for suspects yields to convictions; reports decay; forwarding gets its own bucket | p50 578 s | 190 s |
| A score rate of 100,000 with a cube that saturates only at the maximum score | p99 359 s | 730 s: a lucky clean run stalled the audit. Hence `maxScoreRatio` |
| Penalties 5, 25, 125 in place of 4, 16, 64 | p50 165 s | 174 s |
| `scoreRate` 40,000 to 70,000, `reserveExponent` 3 to 1.5 | 165 s, p99 284 s | 159 s, 248 s |
| `reportScore` 250 to 400, `scoreDecay` 6 to 10, `scoreRate` to 90,000 | 181 s, 308 s | 176 s, 321 s |
| Then `shareDrift` 2% to 4% | 176 s, 321 s; pilot 100% | 169 s, 266 s; pilot 96.7%. We chose 3% |
| 100 or 200 report rights for each relay | 170 s, 241 s | 165 s, 284 s: no gain here. The search below raised it, so we chose 250 |
| A control dates concealed runs; reports of outages raise only the slow share | 76.9% of 300 mixed droppers | 84.6% |
| The share rate falls with the fill to the power 0.5, not up to 1.5 | 81.8%; on_off 29% | 84.6%; 68% |
| Then the score rate falls with its square, and outages raise the share to 0.28 | 84.6%; on_off 68% | 87.0%; 88% |
| `faultShare` 0.04 and `shareRate` 5,000 in place of that | 84.6% | 83.7% |
| `searchShare`, with 0.6% for the sentinel | 86.4%; subscriber_selective 50% | 89.8%; 90% |
| A peer's bucket holds one whole check; a juror's first test has half the weight; slow windows last longer | at most 75% ejected without a sentinel | 100% |
| The opening span follows the handshake time, not a fixed 4.5 s (45 s epochs, on_off 20%) | p50 65 s | 50 s |
| A test keeps its largest allowance, with the other fixes of [audit-review](audit-review.md) and a slower score rate | p50 159 s, p99 261 s | 184 s, 301 s. P2 needs it |

An evolution strategy over 23 numbers (9 generations of 12, seeds 2 to 10) did not improve its objective beyond the noise.
It moved consistently only toward shorter windows (6 to 3.3 messages), more report rights and fewer samples of path faults.

## Against the first audit

Seed 20270108, full scale, the same streams, 60 droppers at 10%. Each audit ran in its own trials: the old ones have no
liars or bad links here, and count a request and its reply as one message.

| | first audit, 2 runs | this audit, 7 runs |
|---|---|---|
| With a sentinel: p50, p99, audit messages | 131 s, 212 s, 0.44% | 172 s, 313 s, 0.63% |
| Without | 271 s, 503 s, 0.39% | 596 s, 1,252 s, 0.46% |
| Lines without tests, drivers included | 6,146 | 3,690 |

The new audit is slower. It buys a budget that survives a change of load, and trials that run the production samples.

## Wrong guesses

- We expected a simpler model's 145 s to carry over. It had no heartbeats: on a nearly idle stream a skip shows only with
  the next frame, up to 30 s later, and some relays carry nothing else.
- Taking the maximum of a noisy estimate of unreported traffic inflated the allowance. It is now added once, at its current value.
- Reports of an intermittent dropper arrive after its loss. One audit spent 297 samples at once and saw nothing.
- The flag storm spent half of the panels' budget, because its price fell as the bucket filled. The price is now fixed.

## Open

- A relay that fails a tenth of its subscribers can get too few reports through, and background samples are too rare to
  find it: 19 of 22 were ejected in the quick scenario, and one that stayed got 15 samples in three epochs.
- The largest allowance is needed only when an audience falls. Tracking each stream's largest audience, with its current
  rate, might recover much of the 25 s that the rule costs.
- Path faults of 10% cannot eject within three epochs: the ledger needs verdicts that span more than 1.25 T, and a jury
  needs up to an epoch for each.
- The package has 101 numeric literals other than 0 and 1, of which 56 are in policy.go and suspicion.go. The goal was 60 in all.

[guarantees.md](../docs/guarantees.md) has the results on new seeds.

## The search for a relay with few complaints

The quick trials failed on a `subscriber_selective` dropper that lost 8.2% and got almost no reports through. A subscriber reports
once in two epochs, but the share decayed in one, and its square left a few reports almost no samples. The options were compared on
other seeds than the test's: 77 such droppers in the quick scenario (seed 777), and `headline` with `--divisor 10 --runs 30` (seed 779).

| option | ejected in time | headline p50 / p99, s |
|---|---|---|
| Before | 92.2% | 178 / 301 |
| The share decays over the report interval | 96.1% | 177 / 326 |
| The search is linear in the share | 93.5% | |
| Both | 98.7% | 184 / 349 |
| Both, but linear only while the budget is full (chosen) | 97.4% | 181 / 324 |

Halving the share that earns a full search also gave 98.7%, but raised the p99 from 266 to 502 s on seed 778. The intervals of all
rows overlap, the 99% target is still missed, and `mixed-300` at a tenth of the scale gained nothing from "both" (76.9% and 76.4%).
No option ejects the variant that cuts subscribers off silently: 0 of 83.

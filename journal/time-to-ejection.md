# Where the time and the messages of an ejection go

`T` is the epoch. Figures are virtual time with 600 relays (`--divisor 10`), `T` = 600 s, the flag storm and tuning seed 1, unless stated. The same days' [prepaid pool](audit-pool.md)
is under all rows after the first table. Cells have 50 to 360 droppers, so a difference of a few is noise.

## Problem

After the [counting juries](counting-jury.md), we traced each dropper's stages and what each sampler sent.

| dropper | the largest term | its cause |
|---|---|---|
| Random skips, slowest | 330 to 445 s until the record | The rapid rate fell with the bucket: 2,400 messages in the second 30 s, 200 in the seventh. The allowance is charged at the highest exposure, so the first samples were wasted. |
| Partial silence | 300 to 640 s until the accusation | It needed a proof against a concentrated allowance, 27 failures, although it is no evidence. |
| Lateness, quiet streams | Each jury took 0.4 to 0.6 `T` | Only 5.6% of the samples were misses at 10% loss, and both juries had to fit into `T`. |
| 30 path faults at once | Over 1,000 s of waiting | A jury reserved 14,700 messages and sent 6,400. The sentinel sent 3,200 for each dropper after its accusation. |
| Path faults, no sentinel | Never flagged | A check took three samples within 13 s. |

## Changes, each by itself

| change | measure | before | after |
|---|---|---|---|
| A vote ejects if no schedule of outages explains it and all confirmations | Periodic stalls in time | 2 of 12 | 11 of 12 |
| A seat on skips votes on misses only at its end | Slowest of 72 and 120 without a sentinel | 1,774 s | 685 s |
| A proof's rapid rate is fixed at its start | Slowest of `generated-1`, `generated-2` | 423 s, 455 s | 268 s, 364 s |
| Path faults are accused on a likelihood ratio | Median accusation; messages until then | 320 s; 1,650 | 213 s; 1,040 |
| 300 and then 120 samples an epoch of path faults | Messages after the accusation | 5,300 | 2,400 |
| Quiet streams get more samples | `stream_selective` in time | 4 of 18 | 8 of 18 |
| The follow-up is drawn `T/10` early, and a short window gets a further jury | Late and quiet droppers in time | 61 of 68 | 90 of 90 |
| A case with only records draws no sampling jury | The panels' messages for a periodic stall | 13,000 | 700 |
| A peer's check of an outage waits out a restart, and takes 17 brief samples slowly | Path faults at 12% in time, no sentinel | 32 of 60 | 116 of 120 |
| After reports of an outage, aged samples are brief and age as backup links | `old_subscriptions` by silence, with its outcome | 3 of 12 | 10 of 12 |
| 1,300 samples an epoch of declared loss, from 800 (kept only for a full budget) | `declared_gaps` in time, `T` = 40 s | 15 of 24 | 24 of 24 |
| Flags with over 15% of stake obtain the least jury at once | Total loss in time, 10 relays, no sentinel | 186 of 200 | 297 of 300 |

An independent review of the rule found that the old window ended 10 s too late, and more with epochs under 40 s, which dated outages would have exposed. It also found that a greedy search of the schedules errs toward ejection.
The search is now exhaustive, and tested against a grid.

## Why 5% of the pool at once stays out of reach

Computed. Colluders force each seat to be significant by itself: five misses at the least, in each of two juries. For 18 honest seats at 12% loss that is 1,500 samples, or 5,300 messages.
An announced restart and the samples in flight bring the cheapest kinds to about 8,000 (measured), and lateness to over 16,000. With the sentinel's part the mix costs about 11,500, so 30 droppers need 345,000 of the
417,000 messages that three epochs earn. Reports, receipts and the search of honest relays take about 100,000. Such small juries also miss a third of the late and quiet droppers at exactly 10%, so the court
sizes juries for few droppers, and the first cases of a wave get more than their share. Seven sizings gave 27% to 40% in time.

Two cheaper proofs were not built, because a dropper evades each by drawing its victims again: holding failed subscriptions open, and sampling only the streams or the transport that failed.

## Wrong guesses

- **That a bigger jury is the remedy for lateness.** Beyond twelve misses a jury hardly gets shorter. Spending the surplus on more samples for the same misses gave 97 and 88 of 106, against 94.
- **That instalments alone would admit more juries.** Follow-ups were then ended for lack of budget, which wastes both juries: 43 of 120. The window of P4 must hold a follow-up for each case, and colluders' claims need a bound by time.
- **That half the rapid rate would cost little.** It saves 4,000 messages and adds 20 s to the median, and up to 80 s to the tail.
- **That clean samples were counted.** Those that ended while a silent one was still open were discarded, so partial silence looked total and got the least jury.
- **That a juror with several seats is as quick as one.** Its stricter threshold kept two misses and lowered their mean, so it took most of an epoch to count a total loss.
- Sizing juries by the pool's level, in place of the number of cases, gave 106 of 120 against 116.
- A larger first stage for reports of skips (32 messages, from 20) gave 111 of 144 against 106, which is noise.
- **That 120 samples an epoch suffice for the claims.** With 40 s epochs, droppers that serve jurors then kept too much pay: 13 of 33 had their outcome. Up to 600, by the budget's level, gives 26 of 43.
  That was the last change, and the figures in the guarantees precede it. So does the use of the real issuer in the trials, which [limits a jury's keys](bugs/fixed/juries-run-out-of-keys.md).
- **That every seat can pause for an announced restart.** A false one then stopped the proofs of skips too, and a dropper of a fast stream stayed in 20 of 32 seeds. Only seats that count misses pause.
- **That a steady rapid rate would lower the headline.** At full scale its p99 stayed at 261 s. The slowest droppers were sampled at the full rate throughout, and three of the four are among the busiest relays. We did not find the cause.

## Earlier figures

Full scale, three runs with seed 20270110, before this policy and the pool.

| experiment | ejected in time | p50 | p99 | audit messages |
|---|---|---|---|---|
| `headline` | 180 of 180 | 142 s | 259 s | 0.61% |
| `liars` | 180 of 180 | 153 s | 304 s | 0.75% |
| `total-loss` | 180 of 180 | 67 s | 107 s | 0.54% |
| `no-sentinel` | 178 of 180 | 425 s | 1,817 s | 0.40% |
| `least-busy` | 180 of 180 | 162 s | 500 s | 0.59% |
| `nearly-idle` | 180 of 180 | 132 s | 509 s | 0.48% |
| `tiny-bursts` | 180 of 180 | 205 s | 867 s | 0.65% |

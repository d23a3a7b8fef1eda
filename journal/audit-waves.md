# The audit's budget in a wave of droppers, and the tail of a proof

`T` is the epoch. Figures are virtual time with tuning seed 1. *The wave* is `full.toml` at a tenth of its size, in 30 runs: 450 droppers that can be ejected or held, beside as many that
serve every auditor. A partition cuts off a tenth of the relays for 60 s, and another tenth stops for 120 s. Differences under about 8 of 450 are noise. These runs ticked the issuer's claims once an epoch, which halves their time.

## Problem

With [enough keys](audit-keys.md), 353 of 360 mixed droppers had their outcome while 1% of the pool dropped, but only 399 of 450 in the wave. The pool was empty from the partition on, and ended follow-up juries early.

## Where the messages go

Percent of the deliveries, in four runs of `full.toml` at full scale after the changes below. The pool has 0.91%.

| spender | share |
|---|---|
| Sentinels: honest relays without loss, with 0.9% loss, and with an outage | 0.08, 0.12, 0.07 |
| Sentinels: droppers that serve every auditor | 0.08 |
| Sentinels: the other droppers | 0.14 |
| Juries on droppers | 0.12 |
| Panels on honest relays | 0.02 |
| Reports and withholding receipts | about 0.15 |

| conviction | messages | floor (computed) |
|---|---|---|
| Random skips, in a wave; with 1% dropping | 6,200; 15,800 | About 400 for a proof that takes an epoch. The rest buys time |
| Total loss | 2,400 to 10,000 | 2 juries x 18 seats x 2 misses x 6 messages = 430 |
| Partial silence | 26,000 to 50,000, and about 7,000 keys (computed) | 2 x 18 x 5 misses x 10 samples x 3.6 messages = 6,500, and 1,800 keys |
| Lateness | 56,000 to 66,000 | 18,000: its samples cost 5.6, and 5.6% of them miss |

The gap for partial loss is the follow-up window. Both juries must fit into one epoch, which needs eight misses at twice the rate, and at exactly 10% usually a third jury that lengthens the window.

## Changes, in order

| change | with their outcome | what it showed |
|---|---|---|
| None | 399 | 26 juries sampled honest relays for a whole epoch after the partition. Their open cases and the later outage then passed 15% of the stake, which voided every confirmation |
| The least jury first, on a sentinel's total loss | 410 | No shared outage, but 71 juries on honest relays |
| The court delays that jury by `T/4` (not kept) | 411 | The same number of juries |
| The sentinel delays its accusation instead; a follow-up is as large as the case's earlier juries | 409 | One such jury. Reviews of interrupted false flags took all that was saved |
| A sentinel sees half of the window's balance | 408 | The same |
| Reviews share the light flags' pace | 416 | Panels on honest relays fell from 0.07% to 0.02% |
| Only confirmed droppers share the rapid rate | 403 | A random dropper's median fell from 183 to 150 s, for twice the messages |
| All suspects share it while they exceed 3% of the relays; a jury takes fresh samples if those fail too | 420 | The median is 211 s in the wave, and unchanged with 1% dropping |

## The tail of a proof of skips

Mean and p90, in seconds, of 72 to 84 droppers among 600 relays.

| change | `headline` | `generated-1` | `generated-2` | `generated-3` |
|---|---|---|---|---|
| None | 140, 173 | 159, 202 | 176, 281 | 185, 252 |
| The steady score's limit grows with the open samples; a record's jurors wait for no frame after their window | 138, 171 | 154, 191 | 160, 218 | 184, 240 |
| A rapid window ends at 40 times its mean, not 8 | 138, 171 | 157, 185 | 159, 218 | 172, 227 |
| It holds 4 messages, not 6 | 136, 167 | 153, 189 | | 163, 218 |
| Only confirmed droppers share the rate | 131, 159 | 143, 174 | | 164, 222 |
| With the rule for waves | 133, 163 | 151, 189 | | |

- **The cause that [time-to-ejection](time-to-ejection.md) did not find.** A sample passes on each skip at once, and its last clean frames only when it ends. After a burst hundreds end together. The
  score had been capped, so their frames erased it, and sampling nearly stopped for a minute.
- One restart failed hundreds of rapid samples, and the relay then counted as unreachable, with 40 samples an epoch. That cost one dropper of 540 200 s, and any could have done it on purpose.
- At the median a proof takes 2.1 allowances of loss: 1.19 for the margins of the reported traffic, times 1.41 for the evidence, over the 0.82 of the loss that falls after the samples start. A p99 of 180 s would need about 1.6 for the slowest
  droppers, whose traffic is below its mean. We see no sound way there.

## Wrong guesses

- **That a smaller search leaves more for juries.** A price 4.5 times as high gave 406 of 450. False flags took the messages, and confined droppers were found later.
- **That a follow-up jury whose votes are all excused can be drawn again.** It helped few droppers. An independent review showed that it gave eleven juries a chance to overlook a partition, which ejected an honest relay with a probability of 2e-3. It was reverted.
- **That outage reports tell a wave from ordinary restarts.** A reserve in proportion to them raised the headline's mean to 156 s, or with a threshold changed nothing.
- Shorter rapid windows (9 s) cost 7 s, and a more even exposure gained nothing.
- **That the pool made the seats' pacing needless.** Without `juror_small_budget.go`, 32 of 32 droppers of a fast stream stay, and without `juror_pacing.go` 7, where the test allows 3. `sampling_rate.go` is the sentinel's policy, and no budget. All three stay.

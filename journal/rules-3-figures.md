# The audit's figures before the counting juries

The trials' figures describe commit 6c6c516c, under rules 3, with `--seed 20270109` and at least three complete runs of each row. Passages that name the second release describe a889453,
whose judges were more lenient. [The guarantees](../docs/guarantees.md) have the method and the current figures, and [counting-jury](counting-jury.md) compares the two rules.

## Wrong votes

The trials seat 21 honest jurors at once on relays that lose their full 1%, among 15% liars. In seven patterns of loss,
without a sentinel, and across a thirtyfold rise in load, 2 of 134,883 votes were wrong. The worst experiment gives 7.1e-5 per jury
and 5.0e-7 per case.

## Ejections

From the first drop to the ejection, with 1% of the pool dropping at once unless stated:

| random dropper | trials | ejected in time | p50 | p99 | audit messages | bytes |
|---|---|---|---|---|---|---|
| 10%, serves every relay's address | 1,020 | 100% | 141 s | 231 s | 0.56% | 0.79% |
| The same among 15% liars | 1,020 | 100% | 148 s | 339 s | 0.70% | 0.93% |
| 100%, serves every relay's address | 1,020 | 100% | 68 s | 107 s | 0.51% | 0.71% |
| 10%, no sentinel | 1,020 | 100% | 413 s | 753 s | 0.41% | 0.63% |
| 10%, least busy relays | 1,020 | 100% | 155 s | 320 s | 0.58% | 0.83% |
| 10%, across an epoch at 30 times the load | 1,020 | 100% | 149 s | 1,079 s | 0.49% | 0.73% |
| 10%, nearly idle streams | 1,020 | 100% | 131 s | 382 s | 0.47% | 0.71% |
| 10%, tiny messages in 2 s bursts | 1,020 | 100% | 201 s | 562 s | 0.65% | 1.77% |
| The same, 5% of the pool | 900 | 99.9% | 467 s | 1,357 s | 0.75% | 2.07% |
| 10%, one in a pilot of 40 relays and 400 deliveries/s | 1,000 | 99.9% | 340 s | 970 s | 0.70% | 1.07% |
| The same, across an epoch at 30 times the load | 300 | 98.3% | 147 s | not ejected | 0.84% | 1.41% |

The first p99 has a 95% interval of 220 to 268 s. No sound rule ejects before the loss exceeds an honest relay's
allowance, which has a p99 of 94 s on this load.

With 25 kinds of dropper at once, each needs its own outcome: an ejection; or a loss held under 10% if it evades samples;
or unpaid time if it recognizes relays and shows only path faults. The next table describes the second release; [smaller runs](bugs/scenarios-miss-droppers.md) are newer. Among 300, every row reaches 99% except these. A strategy has
1,008 trials there, divided among its variants, and audit messages reach 0.82%.

| strategy | among 300 | among 60 | among 60, and recognizes relays |
|---|---|---|---|
| `burst_only` | 98.9% | 31 of 32 | 31 of 32 |
| `hot_streams` | 98.95% | 22 of 22 | 22 of 22 |
| `subscriber_selective` | 98.1% | 24 of 24 | 24 of 24 |
| `close_old` | 98.4% | 48 of 48 | 45 of 48 |
| `fake_outage`, unreachable for 20% of the time | 86% | 28 of 28 | 28 of 28 |
| `late` | 63% | 48 of 48 | 47 of 48 |
| `websocket_only`, by refusal or silence | 60% | 37 of 37 | 37 of 37 |
| `old_subscriptions`, by silence | 40% | 29 of 29 | 29 of 29 |
| `subscriber_selective`, by silence | 16% | 24 of 24 | 24 of 24 |
| `hot_streams`, by silence | 11% | 23 of 26 | 25 of 26 |
| `stream_selective`, by silence | 4% | 25 of 25 | 25 of 25 |
| `join_and_leave`, with early maintenance | 0% | 0 of 13 | 0 of 13 |
| All droppers | 89% | 98% | 98% |

Among 300 that recognize relays, 98% of 9,600 have their outcome. None of these runs ejected an honest relay. Every ejected dropper of the first table's complete full-scale runs ended with
less money than it had.

With 25 kinds of dropper, 78% of 900 had their outcome across a thirtyfold load, and 84% on nearly idle streams. Some kinds had it in no trial.

## False flags

Without a sentinel the second release had a p99 of 690 s under the storm and 685 s without it. The storm cost
the colluders at least 54,000 in every complete run at full scale, at a minimum stake of 1,000.

## Pay

| relay | pay kept |
|---|---|
| Serves only auditors; every account billed, 8% never sign | Median 67% at 10% loss, and 0% at total loss |
| The same with a tenth of the accounts billed | 71% and 0% |
| The same with no account billed | 100% |
| Honest, among lying free accounts | 99.96% at worst |
| Honest, with its full 1% of loss | At worst 95.3% if the loss is one burst an epoch (that burst was 2.2% of its own epoch), 99.5% in the six other patterns, and 97.6% across a change of load |

## Real processes

With the second release, `scenarios/load-change-small.toml` ran once on three machines of 4 cores: 120 relays, 40,000 subscribers, 600 s epochs, a
flag storm, and one epoch at 1.8 times the deliveries. It exits with 0. All 18.6 million messages arrived, and audit messages were 0.65%.

| dropper | real machines | 40 runs of the trials |
|---|---|---|
| 10% | 131, 147, 212, 230 and 277 s | Median 153 s |
| 100% | 85 s | Median 79 s |

The first median is 38% above the trials', from only five droppers.

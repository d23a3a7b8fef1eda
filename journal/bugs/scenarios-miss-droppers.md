# Sixteen shipped scenarios miss some of their droppers

Status: open

Known issue (Droppers): Sixteen shipped scenarios and `make trials` miss some droppers, and exit with 1.

**Found by.** Runs of the shipped scenarios under the strict judges.

**Symptom.** Under rules 4, eight runs of each in virtual time with seed 9 ejected no honest relay, and kept audit messages to 0.82%:

| scenario | droppers with their outcome |
|---|---|
| `droppers`; recognizing relays | 76; 72 of 80 |
| `droppers-without-sentinel` | 24 of 32 |
| `evasive-droppers`; recognizing relays | 70; 61 of 80 |
| `silent-droppers`; recognizing relays | 14; 38 of 64 |
| `unavailable-relays`; recognizing relays | 16; 15 of 80 |
| `unlisted` | 45 of 80 |
| `nearly-idle`, `no-receipts`, `no-subscribers` | 21, 22 and 24 of 24 |
| `tiny-bursts`, `sparse`, `small-network` | 4, 4 and 16 of 24 |

With the policy of [time-to-ejection](../time-to-ejection.md) the counts are about the same, and every scenario that was run still misses droppers. Fewer samples after an accusation lowered the claims against relays that
recognize jurors: `silent-droppers-recognizing-relays` fell from 46 of 60 to 26 of 43, and `unavailable-relays-recognizing-relays` from 19 of 75 to 9 of 55. These count only droppers that lost 10% or met their outcome.

With [the budget for waves](../audit-waves.md) and seed 5, in the table's order: 76 and 68; 22; 65 and 57; 16 and 21; 19 and 12; 42; 19, 17 and 19; 3, 7 and 20. Before it, with that seed, `silent-droppers-recognizing-relays` had 27, because its sentinel
kept more of the pool for claims. No run ejected an honest relay.

With [fewer spenders](../audit-spenders.md), `ws://` in the model and seed 5, most of them one commit before the last: 72 and 64; 23; 74 and 68; 21 and 36; 19 and 11; 42; 19, 16 and 19; 5, 5 and 18. No run ejected an honest relay.

**Which are out of reach.** This argument has had no independent check. Only `small-network` is outside P3: its three droppers are 7.5% of its pool, and it has half of the [least traffic](../../docs/guarantees.md#the-least-traffic).
The misses of the other fifteen are faults. For partial silence, lateness and refusals, short epochs explain why rules 4 miss them, but do not exclude another design. Computed, for `T` = 40 s and 10% loss:

| | rules 4 | a design with weak seats, at the least |
|---|---|---|
| Time for one confirmation | 15 s for five misses, and 12 s for a false announcement of a restart | 4.5 s to exceed the allowance, and the restart of 7 s |
| Confirmations | Three: the window after one lasts `T - 10 s - (v - u)`, which is under 27 s | Two |
| Messages for one dropper | 3 × 18 seats × 650 × 27 / 40 = 24,000 | 2 × 18 seats × 18 samples × 3.4 = 2,200 |
| Droppers that three epochs' 85,000 messages eject, if juries get two thirds | Two | All eight |

A seat needs 18 samples for an error of 0.04 and a power of 0.85: the divergence of those two, 2.3, over that of 10% from 1.1%, 0.136.
The other misses are skips confined to few subscribers, old subscriptions or bursts, and pay that relays keep until a sentinel's first failed sample. We have no bound for those.

**Under rules 3.** These are eight runs of each in virtual time, without the faults that only real processes have. The count includes droppers
whose run ended before their deadline, or whose loss stayed under 10%. No run ejected an honest relay.

| scenario | droppers with their outcome | audit messages | mostly missed |
|---|---|---|---|
| `droppers` | 77 of 80 | 0.66% | Selective droppers |
| `droppers-recognizing-relays` | 72 of 80 | 0.73% | `burst_only`, `subscriber_selective` |
| `evasive-droppers`; recognizing relays | 68; 59 of 80 | 0.71% | `join_and_leave`, `websocket_only` |
| `silent-droppers`; recognizing relays | 8; 50 of 64 | 0.85% | All; `close_old` |
| `unavailable-relays`; recognizing relays | 23; 32 of 80 | 0.76% | `fake_outage`, `late`, `join_and_leave` |
| `unlisted` | 43 of 80 | 0.78% | `barely_late`, `established_only`, `mixed_faults`, `old_feeds`, `excused_gaps` |
| `nearly-idle`, `no-receipts`, `no-subscribers` | 20, 22 and 21 of 24 | 0.80% | `subscriber_selective` by silence |
| `tiny-bursts` | 6 of 24 | 0.84% | All |
| `sparse` | 5 of 24 | 0.71% | Relays whose whole traffic is a few bursts |
| `small-network` | 16 of 24 | 0.76% | It has too little traffic, on purpose |

Since [silence-without-sentinel-stays](fixed/silence-without-sentinel-stays.md) was fixed, `droppers-without-sentinel` misses only its
`subscriber_selective` dropper, 26 times of 26. `demo-without-sentinel` misses 6 of 307 droppers of 10%, and 2 of 300 silent relays.

`cartel-abstaining` missed 1 of 16. Honest relays lost pay to [billed liars](billed-liars-burn-honest-pay.md) in `cartel-billed-liars`,
where the worst kept 3%, and in `cartel-chasing`, 95%.

On real processes, at a load average of over 200 on 32 cores, `droppers` ejected only 5 of 10 in time, with audit messages at 0.73%.
Before that fix `demo-without-sentinel` ejected none of its three in time, and its silent relay kept all its pay.
`honest-isolation` ejected nobody, but exited with 1 for 19 of 7.4 million messages that were missing at the ends of subscriptions.

`streamjury-sim trials --divisor 10 --runs 2 --complete-runs 2 --seed 20270109` misses 39 targets in 15 of 47 experiments, and ejects no
honest relay. Of those, 34 are rows of droppers in the mixed experiments, without a sentinel, or among cartel tactics. Three are
[pay for confined loss](confined-loss-stays-paid.md). A relay with a poor link kept 98.9% in `no-sentinel-honest`, and 91% in
`load-change-honest`, where [it exceeds its allowance](allowed-loss-costs-pay.md).

At 7b5df67c four scenarios and the demo ran once on real processes, and ejected no honest relay. The demo, `honest-shared-outage` and `honest-restarts` passed. `ledger-faults`
[exceeded the audit's share](fixed/backlog-samples-exceed-audit-budget.md). So did `reference`, which also [missed two droppers](slow-handshakes-hide-periodic-silence.md).

At 6c6c516c, 27 of the 47 experiments ran at full scale with `--seed 20270109`, and ejected no honest relay. [rules-3-figures](../rules-3-figures.md) has their figures. In `load-change-mixed` 698 of 900
droppers had their outcome, and in `nearly-idle-mixed` 757, with none of 36 `burst_only`. The `mixed-*`, `cartel-*` and `unlisted*` experiments, and three without a sentinel, did not run.

The changes for [seats with few samples](jury-cannot-afford-fast-stream.md) and [failed lookups](fixed/periodic-failed-lookups-shield-dropper.md) did not improve these
results. The first rows are experiments of `trials --divisor 10 --runs 2 --complete-runs 2`. The others are scenarios, and count only droppers that lost 10% and
reached their deadline. No run ejected an honest relay.

| run | outcomes: before, after | audit messages: before, after |
|---|---|---|
| `headline`, `no-sentinel`, `cartel-abstains` | 36 of 36, 36 of 36 | 0.64%, 0.64% |
| `mixed-60`, `no-sentinel-mixed`, `load-change-mixed` | 62 of 84, 59 of 84 | 0.72%, 0.74% |
| `no-sentinel-300`, `tiny-bursts-300` | 106 of 120, 106 of 120 | 0.81%, 0.79% |
| The seven `honest-*` experiments | | 0.78%, 0.82% |
| `droppers` | 54 of 55, 50 of 51 | 0.62%, 0.65% |
| `droppers-without-sentinel` | 121 of 146, 113 of 141 | 0.47%, 0.44% |
| `small-network` | 74 of 109, 71 of 107 | 0.79%, 0.79% |
| `unavailable-relays` | 17 of 67, 14 of 64 | 0.71%, 0.71% |
| `silent-droppers` | 0 of 41, 0 of 37 | 0.83%, 0.83% |
| `honest-outages` | | 0.73%, 0.71% |

The first table, with [counting juries](../counting-jury.md), has 522 outcomes. Rules 3 have 532 with the same seed.
`unavailable-relays-recognizing-relays` lost the most. These scenarios have short epochs, which [leave a follow-up jury little time](short-epochs-hide-partial-downtime.md).

**Causes.** Most misses are those of [path-fault-droppers-stay](path-fault-droppers-stay.md) and
[confined-loss-escapes-samples](confined-loss-escapes-samples.md), which list what was tried.

**Test.** `TestScenariosThatMissDroppers` in internal/sim/trials, an expected failure for each scenario of the table and for
`droppers-without-sentinel`. `demo-without-sentinel` has [its own](peers-flag-dropper-late.md).

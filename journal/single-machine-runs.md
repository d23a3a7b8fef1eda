# Every scenario on real processes

## Problem
`reference.toml` usually exited 1, several adversary scenarios had not run since the audit last changed, and no variant of
the reference had run at all.

## Runs
Every run of `streamjury-sim run`, in order, except one that tested the [audit meter](simulator-ground-truth.md#a-second-count-of-the-audit-traffic)
and two short ones that searched for its shortfall.
The machine has 32 cores. Up to three runs shared it with virtual-time trials, at load averages of 30 to 340. The code
changed throughout, so each row names its commit. No run ejected or slashed an honest relay.

The variants are `reference.toml` with another seed and these changes:

| variant | seed | changes | droppers |
|---|---|---|---|
| v-epoch30 | 102 | 30 s epochs, 200 s, flags aimed at 6 relays | 2 least busy random 10%, on_off 10%, corrupt 30% |
| v-300 | 103 | 300 relays, 60 s epochs, 260 s, an abstaining cartel | subscriber_selective 15%, stream_selective 20%, audit_aware 10%, least busy receipt_padding 10%, join_and_leave |
| v-oneway | 104 | a one-way partition | late, fake_outage and case_aware 20%, old_subscriptions 30% |
| v-epoch90 | 105 | 90 s epochs, 350 s | all 10%: 2 burst_only, old_subscriptions, stream_selective, least busy subscriber_selective and late |

| scenario | commit | exit | droppers ejected, delay | audit messages, worst three epochs | audit bytes | missed | violation |
|---|---|---|---|---|---|---|---|
| reference | 440fd80 | 1 | 3 of 3, 106 to 168 s | 0.59% | 0.71% | 0 | P3 |
| reference | 440fd80 | 1 | 3 of 3, 18 to 197 s | 0.71% | 0.74% | 0 | P3 |
| tiny-bursts | 440fd80 | 1 | 1 of 3, 45 s | 0.87% | 2.78% | 546 | P3, P7 |
| v-oneway | f8859c6 | 0 | 4 of 4, 20 to 55 s | 0.75% | 0.77% | 0 |  |
| v-epoch30 | dc51996 | 1 | 4 of 4, 5 to 104 s | 0.83% | 0.89% | 79,681 | P7 |
| reference | 2486f28 | 0 | 3 of 3, 18 to 53 s | 0.70% | 0.79% | 0 |  |
| honest-partitions | c3cdc40 | 0 |  | 0.53% | 0.46% | 0 |  |
| honest-restarts | 3c554dd | 0 |  | 0.82% | 0.79% | 0 |  |
| honest-outages | 3c554dd | 0 |  | 0.63% | 0.74% | 0 |  |
| unavailable-relays | 3c554dd | 1 | 5 of 6, 28 to 68 s | 0.61% | 0.84% | 0 | P3 |
| unavailable-relays | 607992b | 0 | 6 of 6, 36 to 99 s | 0.58% | 0.72% | 0 |  |
| v-300 | 607992b | 1 | 5 of 5, 6 to 40 s | 1.02% | 1.11% | 0 | P4 |
| cartel-abstaining | cc6d44e | 1 | 2 of 2, 24 to 28 s | 0.56% | 0.69% | 1 | P7 |
| evasive-droppers | cc6d44e | 0 | 5 of 5, 3 to 48 s | 0.52% | 0.54% | 0 |  |
| ledger-outage | afee998 | 0 |  | 0.07% | 0.09% | 0 |  |
| nearly-idle | afee998 | 0 | 3 of 3, 6 to 28 s | 0.89% | 0.89% | 0 |  |
| v-epoch90 | afee998 | 1 | 5 of 6, 12 to 68 s | 0.90% | 0.99% | 0 | P3, meter |
| ledger-faults | 2c0812e | 0 |  | 0.47% | 0.30% | 0 |  |
| reference | 2c0812e | 0 | 3 of 3, 5 to 32 s | 0.76% | 0.86% | 0 |  |
| sparse | ef271bb | 0 | 1 of 3, 128 s | 0.65% | 2.03% | 0 |  |
| droppers | ef271bb | 0 | 8 of 8, 2 to 89 s | 0.74% | 0.73% | 0 |  |
| droppers-without-sentinel | 20f858b | 0 | 4 of 4, 6 to 94 s | 0.41% | 0.73% | 0 |  |
| failover | 20f858b | 0 |  | 0.21% | 0.54% | 0 |  |
| honest-outages | 20f858b | 0 |  | 0.42% | 0.60% | 0 |  |
| demo | 43cc777 | 0 | 3 of 3, 3 to 21 s | 0.43% | 0.58% | 0 |  |
| cartel-colluding | 43cc777 | 0 | 3 of 3, 7 to 11 s | 0.60% | 0.68% | 0 |  |
| agreement | 21f3f09 | 1 | 11 of 11, 3 to 29 s | 0.67% | 1.12% | 0 | meter |
| tiny-bursts | 1babfad | 0 | 3 of 3, 36 to 121 s | 0.92% | 2.36% | 0 |  |
| demo-without-sentinel | bc1f508 | 0 | 3 of 3, 5 to 23 s | 0.80% | 1.01% | 0 |  |
| reference | 68c08de | 0 | 3 of 3, 20 to 22 s | 0.81% | 0.88% | 0 |  |
| honest-partitions | bc1f508 | 0 |  | 0.56% | 0.49% | 0 |  |
| small-network | 9a5062e | 1 | 0 of 3 | 0.69% | 0.88% | 0 | P3 |
| evasive-droppers | 9a5062e | 0 | 5 of 5, 2 to 54 s | 0.47% | 0.52% | 0 |  |
| unavailable-relays | 9a5062e | 0 | 6 of 6, 29 to 72 s | 0.53% | 0.72% | 0 |  |
| agreement | 78aa57b | 0 | 11 of 11, 3 to 34 s | 0.62% | 1.18% | 0 |  |
| cartel-abstaining | 9a5062e | 0 | 2 of 2, 23 to 31 s | 0.58% | 0.72% | 0 |  |
| honest-restarts | 78aa57b | 0 |  | 0.69% | 0.85% | 0 |  |
| reference | 01f8982 | 0 | 3 of 3, 16 to 21 s | 0.77% | 0.89% | 0 |  |
| reference | 01f8982 | 0 | 3 of 3, 5 to 6 s | 0.81% | 0.91% | 0 |  |
| no-subscribers | e3762f0 | 0 | 3 of 3, 15 to 21 s | 0.90% | 1.00% | 0 |  |
| external-faults | 1d220a0 | 0 | 4 of 4, 6 to 21 s | 0.40% | 0.51% | 0 |  |
| v-300 | 8d994c0 | 1 | 5 of 5, 10 to 240 s | 0.82% | 1.08% | 0 | P3 |
| no-receipts | af8d934 | 0 | 3 of 3, 5 to 15 s | 0.74% | 0.85% | 0 |  |
| v-epoch30 | af8d934 | 1 | 4 of 4, 10 to 34 s | 1.14% | 1.06% | 0 | P4 |
| v-oneway | af8d934 | 0 | 4 of 4, 17 to 114 s | 0.71% | 0.94% | 0 |  |
| honest-outages | f1f0063 | 0 |  | 0.60% | 0.84% | 0 |  |
| v-epoch90 | af8d934 | 0 | 6 of 6, 4 to 188 s | 0.90% | 1.03% | 0 |  |
| droppers | 4c7eb32 | 0 | 8 of 8, 2 to 57 s | 0.51% | 0.56% | 0 |  |
| reference | 40e3aab | 0 | 3 of 3, 6 to 18 s | 0.85% | 0.99% | 0 |  |
| reference | 8512d44 | 0 | 3 of 3, 3 to 18 s | 0.70% | 0.80% | 0 |  |
| cartel-abstaining | 8512d44 | 0 | 2 of 2, 34 s | 0.51% | 0.70% | 0 |  |

## The failures
| run | cause | outcome |
|---|---|---|
| reference, 440fd80 | Reports reached the sentinel under 1 s after the first drop. But lying subscribers made nearly every relay a suspect, and the sentinel spent 20,162 messages on 72 audits in the first 20 s, before any dropper began. A dropper's first audit then lasted 3 to 5 s, inside a clean period, and the next came 70 to 120 s later. The same file without faults had a p99 of 91 s in 60 virtual-time trials. | The sentinel's [search](sentinel-search.md) was rewritten. |
| tiny-bursts, P7 | Three subscribers missed a stream's last burst. Inferred: their relay concealed heartbeats too, and their comparisons with other relays had backed off to half an epoch. | A subscriber now leaves such a relay. |
| tiny-bursts, P3 | Two droppers were never ejected by the old sentinel. | The later run passed, with its slowest dropper at 121 s. |
| v-epoch30, P7 | The runner announced the launch late, and publishers skipped the first seconds. | Fixed in the simulator. |
| unavailable-relays | A `fake_outage` relay with 1.6 s stalls survived 97 failures in 2,008 samples. When it resumed before the stream's deadline, the gap was no miss and kept the witness's messages from counting. The model never cleared the stall, so the trials had not seen this. | Fixed in 607992b, with a test that reproduces it. |
| v-300, P4 | The auditors' shares left no room for the liars' reports, 0.17% of the deliveries. | Reports now reduce the sentinel's allowance. |
| cartel-abstaining, P7 | A repair got no answer for 30 s. Inferred: all five relays of the stream belonged to the cartel, which refuses repairs. A test with such a stream gives the same error. | Since 21ec4b4 the Go subscriber fetches the range as a failover would. The scenario has not run since. |
| v-epoch90 and agreement, meter | The relays sent 4,483 and 1,033 covert deliveries more than the auditors metered, nearly all within one quarter of an epoch that had an ejection. I first blamed a resumed sample's backlog. That was a real fault, which could make an honest relay unavailable, but the shortfall returned after its fix. The sizes match one stream's whole history, so I infer that a newly assigned relay flooded one sample. Two runs with a log line for each covert delivery did not reproduce it. | A flood is now read to its end, metered and logged, and no later run fell short. One logged 976 messages from a stalled relay as a partition healed. The source of those two floods is unknown. |
| v-epoch90, P3 | No audit saw a fault of the `old_subscriptions` dropper. In virtual time 14 of 20 were ejected in time at c3cdc40. | A later run took 188 s of 270. Not shown to be fixed. |
| v-300, P3 | No audit saw a fault of the `subscriber_selective` dropper for about 200 s. It lost 0.9% of what its remaining subscribers were owed. Inferred: its few victims left at once, and their reports did not outrank the liars'. | Open. |
| v-epoch30, P4 | With 30 s epochs the liars' reports alone are 0.29% of the deliveries, and one quarter of an epoch had 12,613 covert deliveries for 1,348 subscriptions. | Open. |
| small-network | It has 120,000 deliveries an epoch for three droppers, on purpose. | Expected. |

## Three whole epochs
`scenarios/three-epochs.toml` ran once to its end, at a8b34c7 on an 8-core VM, and exited with 1. All 20,716,852 owed messages
arrived, no honest relay was ejected, and three epochs settled. Of 13 droppers, 12 were ejected after 17 to 815 s. The
`old_subscriptions` one was still in place when the run ended at 1,900 s, before its deadline; the cause was not examined.

The report put audit traffic at 70%. That machine's ephemeral ports were 16384 to 32767, which overlap the source ports by
which the simulator recognizes auditors, so it counted most real subscribers as covert ones. The daemons' own counts give at most
0.89% for any three epochs. The droppers' measured loss is unreliable for the same reason, and `audit_aware` spared real
subscribers. Earlier runs on such VMs, the full-scale one included, presumably had the same overlap; their audit counts came
from the daemons and are not affected. The audit ports now move above an overlapping range. That has only a unit test, and
the run was not repeated.

## Runs of version 2

The latest run of each of these scenarios had no violation and ejected no honest relay. They used `streamjury-sim run` on a
32-core machine shared with other work. One run does not measure a rate of success; [the trials](../docs/guarantees.md) do.

| scenario | relays | epoch | droppers ejected, delay | audit messages, worst three epochs | audit bytes | lowest honest pay |
|---|---|---|---|---|---|---|
| `reference` | 150 | 45 s | 3 of 3, 83 to 140 s | 0.92% | 0.88% | 99.3% |
| `agreement-600` | 120 | 600 s | 5 of 6, 101 to 456 s | 1.52% | 1.75% | |
| `cartel-chasing` | 100 | 40 s | 2 of 2, 22 to 39 s | 0.72% | 0.76% | 100.0% |
| `cartel-hot-streams` | 100 | 40 s | 2 of 2, 20 to 24 s | 0.85% | 0.90% | 100.0% |
| `honest-isolation` | 100 | 40 s |  | 0.61% | 0.68% | 100.0% |
| `honest-outages` | 200 | 40 s |  | 0.68% | 0.68% | 100.0% |
| `honest-partitions` | 200 | 40 s |  | 0.85% | 0.82% | 99.8% |
| `honest-restarts` | 200 | 40 s |  | 0.85% | 0.82% | 100.0% |
| `honest-shared-outage` | 100 | 40 s |  | 0.79% | 0.70% | 100.0% |
| `failover` | 60 | 45 s |  | 0.55% | 0.70% | 99.9% |
| `ledger-faults` | 40 | 20 s |  | 0.91% | 0.45% | 99.9% |
| `ledger-outage` | 40 | 20 s |  | 0.42% | 0.32% | 97.4% |

- `agreement-600` and `failover` are too short to judge the audit's share, and the first ends before its droppers' deadlines.
- `reference` needs about 13 cores. With 7 to 11 it missed a quarter of its messages, before relays had a lower priority.
  Shortage of processor time also cost one honest relay of `honest-shared-outage` 8% of its pay.
- `droppers`, `evasive-droppers`, `silent-droppers`, `unavailable-relays`, `demo-without-sentinel`, `nearly-idle` and
  `tiny-bursts` broke P3 in their last recorded runs, and the last two P4. Those runs precede the present audit.
- The other scenarios have no recorded run of the present audit.

# Assigning relays to streams

## Problem

A relay can be audited only in proportion to its traffic, so the least busy relay sets the worst time to ejection.
Assignment must spread load, be unpredictable (or ejecting a rival wins its position), and run inside the state
machine, where a slow entry delays every transaction.

## Filling a vacancy

Draw *d* relays from the beacon's randomness and take the least loaded; busiest streams first. 6,000 relays and 40,000
streams with log-normal traffic, all assigned in one round:

| *d* | lightest relay / mean | heaviest / mean | time |
|---|---|---|---|
| 1 (uniform) | 0.09 | 7.5 | 330 ms |
| 2 | 0.36 | 4.8 | 381 ms |
| 4 | 0.85 | 4.8 | 417 ms |
| **8** | **0.91** | **4.8** | **415 ms** |
| 16 | 0.91 | 4.8 | 495 ms |

`go test ./internal/ledger/state -run xxx -bench State/scale=1x/AssignAll -benchtime 3x -cpu 2`, with `candidateCount`
edited; the machine was shared and heavily loaded, so compare the times only with one another.

I expected two choices to be enough, as in the textbook result. That result bounds the *heaviest* bin, and it holds
here too; the audit depends on the *lightest*, which needs eight. The heaviest does not move after *d* = 2, so it is
presumably one position of the busiest stream. An exact least-loaded heap was not built: 16 choices already gain nothing
over 8, and a heap would make an ejected relay's successor predictable.

## Traffic for new relays

Vacancies alone do not reach a new relay unless others leave. Load of 600 new relays after one epoch, as a fraction of
the mean (lightest / median), with at most 2% of positions moved:

| Rebalancing | nobody leaves | then 600 leave and 600 more join |
|---|---|---|
| none | 0 / 0 | 0.05 / 0.32 |
| random pairs (commit 361cf1f) | 0 / 0.25 | 0.14 / 0.53 |
| **random donor, least loaded of 8 as recipient** | **0.25 / 0.40** | **0.35 / 0.66** |

Measured with a throwaway driver on the benchmark's network. Random pairs looked sufficient in a test with 100 relays.
At full scale the cap of 64 attempts a round, which keeps a round's cost constant, draws each relay about six times an
epoch, so a few are never drawn.

## Returning relays

A suspended relay first had to earn its traffic back through rebalancing, in my design on paper. That would cost an
honest relay epochs of pay for one outage, and would let any relay redraw its streams by toggling maintenance. A paused
relay now reserves its positions and takes them back.

Two rules first treated any open case as an audit in progress: no maintenance, no rebalancing. Under a flag storm most
honest relays always have a case waiting, so colluders could have blocked both for good. They now need a panel or
evidence. The same review found that flags could be chained to keep a leaving relay on its streams; its notice now ends
with the verdict, before another flag can be applied.

## Rules 2: balancing pay

Everything above describes rules 1, which balance reported traffic and give every relay the same chance. That let 15% of the
stake, split into 300 minimum-stake relays beside 85 others, take 78% of the pay. A relay that joined eight equal ones stayed at 1% of
their pay, and an unfunded stream with a large traffic estimate pushed every paid stream off its relays. The figures below come
from `go test ./internal/ledger/state -v -run 'SplitStake|EqualRelays'`, with the constants edited for each alternative.

### Fixing the inputs

Ledger nodes know a round's randomness before its reveal is applied. Freezing stakes alone, the first idea, is not enough: in
`TestEntriesAfterTheSealCannotChangeTheDraw`, another relay's maintenance, a join or a new stream changes the winner under rules 1 as
well. Skipping a draw whose inputs changed would give every participant a veto. So the seal copies all inputs into the state, and the
draw is a function of that copy. A later entry can only void an assignment, which its winner could also give up afterwards.

The copy first summed the loads from scratch, so that top-ups, reports and updates needed no bookkeeping. That cost time. At 6,000 relays and 40,000 streams, in three
alternating runs of `BenchmarkState` on a machine with a load average above 100:

| | rules 1 | rules 2 |
|---|---|---|
| Mean round without a vacancy | 0.008 to 0.010 ms | 1.0 to 1.2 ms, nearly all in the one review of 30 rounds |
| Round with a vacancy | not measured | 11 to 13 ms |
| Assigning every position at once | 253 to 314 ms | 579 to 806 ms |
| Settlement, the court's records included | 26 to 32 ms | 52 to 55 ms |

At ten times that scale, assigning every position in one round took 15 s, and a round with a vacancy 122 ms.

### The cost of a draw

12 ms for a round with a vacancy looked harmless in a ledger node. It was not in the verifier, which replays every draw in sequence: a
full-scale day went from 45 s to 228 s. Each draw walked the records of all 40,000 streams twice.

| Verifying 12 epochs | Wall time | CPU of the serial replay | of that, `prepareDraw` | `completeDraw` |
|---|---|---|---|---|
| Loads summed for each draw | 23.5 s | 20.9 s | 11.9 s | 3.8 s |
| Loads maintained incrementally, only vacant streams copied outside a review, copies in shared arrays | 13.1 s | 11.1 s | 2.8 s | 3.5 s |
| **Also, rebalancing indexes positions through a slice instead of a map, in 4 bytes each instead of 16** | **11.5 s** | **9.9 s** | **2.8 s** | **1.8 s** |

Medians of three alternating runs of `go test ./verifier -run '^$' -bench FullScale -benchtime 1x -cpu 4 -epochs 12 -export FILE -cpuprofile FILE`,
on 32 cores with a load average of 220 to 460. All three replay one export to the same root hash. With the former code run beside the new, every
`PendingDraw` in the state and verifier tests was byte-identical.

A missed update of a load would make a restored replica diverge from a running one, so `CheckInvariants` recomputes the sums.
Reserved subscriptions depend on the whole pool's capacity and pay, so each draw still derives them, from two cached numbers for each stream.
Most of the remaining `prepareDraw` time reads every candidate's record for each draw, and every stream's for each review. Caching those as well was not
tried: it needs an update in every change of a stake, penalty or case.

A whole day now takes 117 s with `-cpu 6` (one run, load average 140 to 260), which misses the target of 60 s. Draws are 43 s of the
serial replay's 107 s; epoch ends take 17 s, transactions 19 s and presence reports 14 s. Under that load, faster draws alone cannot meet the target.

### The cap by stake

The cartel's share of pay and of positions after six epochs, with 1,000 streams:

| Cap on pay | Cap on positions | equal pay | log-normal pay | the same, cartel joins first |
|---|---|---|---|---|
| rules 1 | | 78%, 78% | 79%, 78% | 95%, 95% |
| 3 x stake share | none | 42%, 42% | 44%, 60% | 44%, 78% |
| 2 x | none | 29%, 29% | 30%, 47% | 30%, 70% |
| 2.5 x | 2.5 x | 36%, 36% | 36%, 36% | 32%, 39% |
| **2 x** | **2.5 x** | **29%, 29%** | **29%, 36%** | **26%, 39%** |

A cap on pay alone leaves small relays with many cheap positions, and a stream's safety depends on positions. 2.5 x on pay also
meets the limit of 40%, but has no margin for absent honest stake. Comparing loads without the added position, rather than with it,
was expected to favor small relays. It made little difference to pay (30% in all three columns).

The cap has a price. With stakes in Zipf order at exponent 1, the least paid of 6,000 relays gets 0.21 of the mean, and at exponent 0.6
0.82. A relay with under 40% of the mean stake gets nothing while there are fewer positions than relays.

### Moves

Lowest pay divided by highest among equal relays, in the sixth epoch:

| Relays, and late joiners | rules 1 | moves of 2% an epoch | **moves of 12.5%** |
|---|---|---|---|
| 8 + 1, equal streams | 0.01 | 0.93 | **0.94** |
| 40, log-normal pay | 0.47 | 1.00 | **1.00** |
| 40 + 4, log-normal pay | 0.03 | 0.91 | **0.92** |
| 20 + 20, equal streams | 0.04 | at most 0.11 | **0.91** |
| 10 + 30, log-normal pay | 0.01 | at most 0.11 | **0.93** |

The higher limit costs nothing in a balanced pool: after 20 relays join 20, 578 routes change in the first epoch, 198 in the second, and none later.

Capacity and stake reductions first took effect at once. Reading the result as a dropper showed the mistake: declaring a capacity of 1 would shed
every stream within a review, and with them everyone entitled to accuse it. Both now wait.

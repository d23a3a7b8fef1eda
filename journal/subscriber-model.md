# The modelled subscriber did not match the library

## Problem
The trials run the production audit and court, but model the subscriber. The model had its own copy of the library's
constants, and the copy differed, so the first published figures did not describe the product. A review found the report
interval; a line-by-line comparison with `subscriber/` found the rest.

| rule | library | model before 762bb5f |
|---|---|---|
| Minimum time between reports | `T/10` | `T/2` |
| Return to a primary that is not banned | every `T/2`, with a new report if it is still unavailable | never |
| Report on leaving a late or silent relay | only when one is due | always |
| Comparison with another relay | after 1.5 heartbeat intervals | after 1.25 |
| Gap score, ban score, late count, report copies, ping delay | equal | equal, but copied |

Both now import `internal/failover`, and the model returns to its primary. The constants cannot diverge again; the logic
still can. The model also omits the limits on outage and lateness reports, which bind only with many subscriptions in one
process or several failed relays. The TypeScript subscriber has its own copy of the constants, with the same scores and intervals.

## Which interval
`streamjury-sim trials --pattern '^(random|random-no-sentinel|mixed)$' --runs 9`, seed 1, at 762bb5f with
`GetReportInterval` changed. 540 trials for each p99 and about 2,690 mixed ones; parentheses hold 95% intervals.

| interval | 10% dropper, p99 | the same, no sentinel | mixed droppers in time | audit messages in those three |
|---|---|---|---|---|
| `T/2` | 257 s (234 to 808) | 657 s (625 to 816) | 99.55% (99.22 to 99.77) | 0.56%, 0.42%, 0.73% |
| `T/4` | 251 s (236 to 360) | 667 s (619 to 1,023) | 99.48% (99.13 to 99.72) | 0.56%, 0.41%, 0.74% |
| **`T/10`** | 269 s (249 to 1,089) | 752 s (686 to 864) | 99.37% (98.99 to 99.63) | 0.58%, 0.43%, 0.74% |

Every pair of intervals overlaps. Without a sentinel the longer ones look better, but three runs of the old model had
shown the reverse: 752 s for `T/2` and 673 s for `T/10`. We kept `T/10`, which the runs on real processes used. Choosing
`T/4` because its p99 fell under the 700 s target would have been a choice on noise. The mixed droppers lean toward a
longer interval in both comparisons; deciding that needs several times as many runs.

## The figures afterwards
Seed 20270108 was chosen before the comparison ended, and the suite ran once. Both the model and the seed changed, so a
difference cannot be attributed to either.

| figure | old model, seed 1 | new model, seed 20270108 | target |
|---|---|---|---|
| 10% dropper without a sentinel, p99 | 749 s | 773 s | 700 s |
| old_subscriptions | 98.4% | 98.1% | 99% |
| burst_only | 98.9% | 99.3% | 99% |
| on_off | 98.8% | 99.2% | 99% |
| Worst honest pay without a sentinel | 98.98% | 99.12% | 99% |

Five misses became two, but nothing was fixed. In the comparison above, the new model at `T/10` and seed 1 misses on
burst_only (98.3%), on_off (97.8%) and subscriber_selective (98.3%) as well, with about 180 trials each. Treat those
rows as at the target, not above it.

The scenario behind the small-network table had not been committed. `scenarios/small-network.toml` replaces it.

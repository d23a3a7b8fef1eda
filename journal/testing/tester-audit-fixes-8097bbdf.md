# Tester of the sequential search, jury sizes, slashes on records and moves

The tester wrote none of these changes. The host's load average was 25 to 500, on 32 cores.

## Finds

| find | evidence | status |
|---|---|---|
| [Rules 4 gave other states than their release, and a query changed the state under rules 5](../bugs/fixed/reading-downtime-changes-state.md) | The same random rounds in both trees | Fixed |
| [Waves of skippers stay](../bugs/waves-of-skippers-stay.md): 1 of 90 ejected, against 33 in 77964582, and 20 of 30 that skip whole streams, against 30 | Virtual time | Open. The second is partly repaired, to 27 |
| [False reports delay a first test](../bugs/false-reports-delay-first-test.md) | Reported by the search's author | Open |
| `honest-restarts` [exceeds 1% of audit messages](../bugs/audit-traffic-exceeds-limit.md) on an overloaded machine | Real processes, also with 77964582 | Not traced |

No run ejected or slashed an honest relay, except by a false record.

## Real processes

| run | result |
|---|---|
| The demo | Passes |
| `honest-outages`, twice | One passes. The other, at a load of up to 500, missed 489 messages and paid four relays 2% to 3% too little. The audit deducted nothing |
| `honest-restarts` | Every message and all pay. Audit messages of 1.055% |
| 16 false records against relays that lose the same 0.9% for all subscriptions, with jurors of 77964582 under rules 5 | No slash. By their samples, only five juries had the larger budget |
| A relay replaces its node key during its follow-up jury: three runs with jurors of 77964582, one with current ones | It stays |

## Virtual time and models

- Nine experiments of honest relays, two runs each at a tenth of full scale: no ejection, one wrong vote of 14,700, and at most 0.72% of audit messages.
- Thirteen experiments with droppers, on an unused seed, had the same outcomes as with 77964582. `pilot` is slower: 364 s at the median against 277 s, and 895 s at p99 against 392 s. The release's trials have weaker liars.
- `TestRules5DependOnNoSnapshotOrQuery` keeps cases open across the activation and 60 restores, in each of three pools.
- The binomial tails of docs/guarantees.md were recomputed, and are right: 8.7e-5, 6.2e-7, 1.3e-5, 1.2e-8 and 8.4e-5. Bad paths give 8.5e-5 at 3.5% of the stake, and 1.7e-4 at 5%.
- By reading, a stratum only lowers the exposure, and a stratified sample carries its own. Neither changes a bound.

## Changed tests

[loosened-checks](../loosened-checks.md#later-changes-of-checks) has nine verdicts; three tests became weaker. Two expected failures of small seats became assertions, which is stricter.
The new tests draw from fixed seeds and read no clock. No violation was planted in them.

## Leads

- **A new node key is not recorded as a move.** In one of the three runs, eight released seats voted downtime in the follow-up window, and 13 eject. Current jurors had no miss.
- **A larger budget on a record makes a false record costlier.** That needs a dishonest sponsor, whom the threat model excludes. In the model of one seat:

  | honest relay | 77964582, 60 messages | 77964582, 450 | current, 450 |
  |---|---|---|---|
  | Loses every hundredth batch: phases in which most seats observe loss | 0% to 4% | 6% to 14% | 0% |
  | Loses every tenth batch for 60 s: seats that observe loss | 4% | 81% | 100% |

- A seat refutes a stratum only with served batches, so one of idle streams would stay, and slow its first miss tenfold.
- A sentinel keeps the highest rules version that it has seen. After a restore to rules 4, its accusations with a stratum would be refused until it restarts.
- Not run: sentinels of 77964582, the `outage-*` experiments, and the varied start modes, which were removed.

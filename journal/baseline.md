# Baseline

Later versions are measured against commit **cfa2c6e**, the first commit on which the demo, the tests and the
linter pass and the architecture, protocol and threat model pages exist.

## Choice

It was chosen afterwards, by checking out candidates in fresh clones on a shared 32-core machine, one run each.

| Commit | Finding |
|---|---|
| 5347045 | The demo first passed, but `docs/protocol.md` is missing. |
| 89e3ba6 | The docs exist and the linter is clean. `make test` failed: a planted bug's pattern in `internal/sim/ledgersim` no longer matched the source, and two tests of `internal/relaynode` failed under load. |
| **cfa2c6e** | Updates that pattern. `make lint`, `make test` (68 s) and `make demo` (133 s) pass. |
| 96b40ed | Lightens the `internal/relaynode` tests. All three pass. |

The three commits between 89e3ba6 and cfa2c6e precede the pattern's update and were not run. At the baseline the two
`internal/relaynode` tests can still fail on an overloaded machine.

The baseline is late: it already has the sentinel, the epoll relay and batched transactions. The gains of those changes
are in [relay-fan-out](relay-fan-out.md), [ledger-throughput](ledger-throughput.md) and
[adaptive-sentinel](adaptive-sentinel.md), and do not show in a comparison with it.

## Figures

`make build && bin/streamjury-sim demo`, on a 32-core AMD EPYC VM that ran nothing else. Three runs of each commit,
alternating, without warm-up. `scenarios/demo.toml` is the same in both. Semicolons separate runs.

| Measure | Baseline | 15a9a23 |
|---|---|---|
| Time to ejection, 100% dropper, s | 3.1; 3.5; 3.9 | 2.3; 3.2; 3.1 |
| Time to ejection, two 10% droppers, s | 17.7, 20.4; 15.1, 15.2; 13.8, 20.0 | 10.8, 13.7; 10.1, 12.0; 10.1, 16.7 |
| Slowest settlement, ms | 5; 4; 6 | 5; 5; 5 |
| Deliveries per CPU-second, all roles | 9,113; 8,853; 8,364 | 8,881; 9,139; 8,819 |
| Audit share of messages, % | 0.378; 0.384; 0.416 | 0.350; 0.403; 0.373 |
| Audit share of bytes, % | 0.71; 0.71; 0.76 | 0.63; 0.70; 0.67 |
| Delivery p99, ms | 2.9; 3.1; 3.3 | 3.2; 3.0; 3.2 |

Every run delivered all 1,965,584 owed messages, ejected no honest relay and verified its export.

- Deliveries per CPU-second did not improve: the ratio of medians is 1.003, inside the baseline's range. The demo offers a
  fixed 16,380 deliveries/s, so this figure is a cost at light load and not a capacity.
- The median time to eject a 10% dropper fell from 16.5 s to 11.4 s. That is six droppers on each side, and the ranges overlap.

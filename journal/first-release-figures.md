# Figures of the first release

These were measured with rules 1 and wire version 1. Unless a section says otherwise, the machine is one 32-core AMD EPYC VM.
"Idle" means that it ran nothing else. [version-2-costs](version-2-costs.md) compares the two versions.

## Full scale

One run of [scenarios/full.toml](../scenarios/full.toml) at 01e1753 on **903 real machines**. That commit predates the first release's sentinel, peer checks, ticket batching and
overload handling. It exits with 1; the
violations are listed below. Its report is [reports/full-scale.json](reports/full-scale.json).

```sh
streamjury-sim run scenarios/full.toml --hosts hosts.txt --index N --out results --data data   # on every machine
streamjury-sim merge COLLECTED_RESULTS --out out/full
```

| | |
|---|---|
| Machines | Cloud VMs with 4 GiB a core: 5 ledger nodes and a coordinator of 4 cores, 20 sponsor hosts of 2, and 877 workers of 1. Their traffic passes through user-space tunnels on the same cores, and their speeds differ by a factor of two or more. Of 1,000 machines, 97 stopped answering many of their peers in a first attempt, presumably for lack of CPU, and were left out. Four workers were lost during the run. |
| Population | 6,000 relay processes, 40,000 streams, 2 million subscribers, 600 s epochs. The surviving machines established 1,989,494 of their 1,991,378 subscriptions. Traffic began after 133 s of set-up, with 755 machines fully connected. |
| Adversaries and faults | 300 droppers of all 13 strategies, a 15% cartel filing 500 flags a minute, lying subscribers, churn, a leader crash at the first epoch's close, and a 60 s partition of a tenth of the network. |
| Length | 1,240 s at the `delivered` load, then four 20 s steps. That is less than the three epochs over which ejection and audit share are promised. |

| Measure | Result |
|---|---|
| Droppers ejected before the run ended | 280 of 300; of those, p50 374 s, p90 784 s, p99 1,166 s after the first drop |
| Random 10% droppers | 80 of 80; p50 339 s, p90 596 s, maximum 712 s |
| Random 100% droppers | 20 of 20; p50 113 s, maximum 394 s |
| Honest relays ejected, slashed or suspended | 0 |
| Cartel's net gain | -374,158 |
| Audit messages | 1.19% of the deliveries of the first 1,240 s, and 1.96% of their bytes. The same messages are 0.82% of three epochs' deliveries, which leaves little for a third epoch |
| Outside the audit share | 13,100 heartbeats/s; 1.0 MB/s of ledger synchronization |
| Settlement | 554 ms with the leader's crash at the close; 158 ms without |
| `verify` of the 25 MB export | Passes in 2.7 s: 59,506 transactions, 733 rounds, 464 panels, 11,840 payments |

| Phase | Published/s | Deliveries/s | p99 | Delivery ratio |
|---|---|---|---|---|
| `delivered` | 5,997 | 301,880 | 1.1 s (p50 13 ms) | 0.9973 |
| 2x | 11,954 | 593,986 | 0.5 s | 0.9975 |
| 3x | 17,985 | 872,235 | 5.6 s | 0.9858 |
| 10x | 58,907 | 909,508 | 42 s | 0.38 |
| `published` | 225,223 | 372,104 | 25 s | 0.05 |

The `published` load was not carried. The highest rate held was 594,000 deliveries/s, for 20 s, and the ceiling is near
900,000. That is about 1,000 a worker, which is where smaller runs on such VMs exhausted the core, mostly in the tunnel
and the kernel. Past the ceiling, throughput falls.

| Role | Processes | Cores each | Peak MiB, mean (maximum) |
|---|---|---|---|
| Ledger node | 5 | 0.37 | 531 (708) |
| Relay | 6,235 | 0.006 | 30 (66) |
| Issuer and sentinel | 20 | 0.35 | 600 (663) |
| Publisher | 876 | 0.011 | 37 (61) |
| Subscriber host, 2,280 subscriptions | 873 | 0.10 | 314 (363) |

The report's violations:

- **Four machines did not finish.** They were lost, with their relays and publishers.
- **932,181 of 348.6 million owed messages did not arrive** (0.27%), most of them in the first epoch. None was skipped
  between two that arrived. The likely causes are subscriptions that were still waiting for two unresponsive issuer hosts
  when traffic began, and the lost publishers; the logs that would confirm this were not kept.
- **18 honest relays were paid less than the model expects,** by up to 14%. The 11 that the report names all ran on the
  lost machines, whose downtime the model does not know.

## Relay against nats-server

`make bench-peers BENCH_FLAGS="--only relay"` at 2e2db11, idle, three alternating runs. Each server is a process on one
core, with TLS 1.3 and 200 B messages, and every delivery is checked byte for byte. The relay is the production daemon,
and also serves 30 covert subscriptions a second. A rate step lasts 3 s, and a rate fails when it misses the latency limit
twice. The rows for 10 connections use `--relay-cases few --relay-step-time 1s`.

| Measure | nats-server 2.15.3 | Relay | Ratio of medians |
|---|---|---|---|
| Deliveries/s at p99 ≤ 10 ms, 5,000 connections, 100 Zipf streams | 43,800; 36,400; 45,100 | 112,800; 114,200; 110,400 | 2.57 |
| Resident KiB per idle connection | 60.7; 62.3; 60.6 | 8.9; 9.0; 8.8 | 0.147 |
| p50 at 4,400 deliveries/s, ms | 1.08; 1.07; 0.99 | 0.75; 0.76; 0.70 | |
| p99 at 4,400 deliveries/s, ms | 2.58; 4.24; 2.53 | 1.96; 2.02; 1.76 | |
| Deliveries/s at p99 ≤ 10 ms, 10 connections | 269,000; 298,000; 253,000 | 2,869,000; 2,699,000; 2,404,000 | 10.0 |
| p99 at 4,800 deliveries/s, 10 connections, ms | 0.60; 0.60; 0.68 | 0.68; 0.57; 0.77 | |

The kernel takes 79% of the relay's CPU time (`perf`, shared). A queueing model, not a measurement, puts the limit for
5,000 connections at 148,000 deliveries/s, at 10 µs a write.

## Relay failover

`make bench-failover BENCH_FLAGS="--rate 300000 --library-cores 16"` at 4f1a302, idle. Five relay processes of one core
each serve 5,000 subscriptions at 300,000 deliveries/s; 1,000 subscribers are on the relay that fails. No message was lost,
in about 3 million deliveries a run.

| Fault | p99 stall, ms | Maximum, ms | Target, ms |
|---|---|---|---|
| SIGKILL | 481; 305; 348 | 491 | 1,000 |
| SIGSTOP | 2,188; 2,111; 2,028 | 2,204 | 3,000 |

The subscriber and publisher libraries together take 27 to 28 µs of CPU a delivery, and 13 to 14 KiB of heap and stack a
subscription.

## Ledger against etcd

`make bench-peers BENCH_FLAGS="--only ledger"` at 79a666e, idle, under `taskset -c 8-27`. Five node processes of 2 cores
each share one disk. 1,000 writers on 5 clients use TLS and 10,000 Zipf keys. Signing is timed, and every balance is
checked on every node.

**The lead comes from the client, which batches concurrent transactions automatically.** Without batching the ratio is
1.2, and etcd is faster when its puts are grouped into transactions. The benchmark also raises the rate limit per signer.

| Options | streamjury, transactions/s (p99 ms) | etcd 3.7.4, puts/s (p99 ms) | Ratio |
|---|---|---|---|
| None; three alternating runs | 61,821 (52); 73,431 (35); 79,344 (40) | 29,229 (65); 31,231 (62); 35,685 (55) | 2.35 (medians) |
| `--ledger-cores-per-node 4` | 111,787 (22) | 50,368 (39) | 2.2 |
| `--ledger-clients 1000` (no batching) | 27,965 (75) | 23,804 (80) | 1.2 |
| `--ledger-writers 100` | 17,584 (11) | 14,686 (14) | 1.2 |
| `--ledger-writers 1` | 636 (2.3) | 622 (2.4) | 1.0 |
| `--ledger-etcd-batch 128` | as in the first row | 84,946 (29) | 0.9 |

One short run of both comparisons at d15169d (`--runs 1 --relay-cases many --relay-step-time 2s --ledger-duration 5s`)
gave a ledger ratio of only 1.91, at 0.60 times etcd's p99, and relay ratios of 2.46 and 0.151.

Rows with options are one run of 4 s. One run with `--ledger-duration 135s` held 75,264 transactions/s at a p99 of 44 ms;
its slowest write took 840 ms, and each node used 3.0 GiB, because it remembers two minutes of requests.

## The demo against the baseline

`bin/streamjury-sim demo`, idle, three alternating runs of each commit: 49 processes, 2,000 subscribers, 30 s epochs and a
fixed 16,380 deliveries/s. Values are median (range). [The journal](baseline.md) has each run.

| Measure | cfa2c6e | 15a9a23 |
|---|---|---|
| Deliveries per CPU-second, all roles | 8,853 (8,364 to 9,113) | 8,881 (8,819 to 9,139) |
| Time to ejection, 100% dropper, s | 3.5 (3.1 to 3.9) | 3.1 (2.3 to 3.2) |
| Time to ejection, 10% dropper (6 of each), s | 16.5 (13.8 to 20.4) | 11.4 (10.1 to 16.7) |
| Slowest settlement, ms | 5 (4 to 6) | 5 (5 to 5) |
| Audit share of messages, % | 0.384 (0.378 to 0.416) | 0.373 (0.350 to 0.403) |

CPU cost is unchanged: the ratio of medians is 1.003, inside the baseline's range.

## Whole networks on one machine

`streamjury-sim run scenarios/NAME.toml --out DIR`. Every node is a process. Each row is one run, shared (load 45 to 300).

| Scenario | Commit | Result |
|---|---|---|
| `demo`, under `taskset -c 2,4` | c243994 | 2 min 13 s on 1.3 to 1.6 cores; ejections after 4.9, 11.1 and 15.1 s; delivery p99 279 ms |
| `failover` | 9777e14 | No message lost; p99 stall 44 ms after a kill (303 subscriptions), 2,359 ms after a freeze (313) |
| `ledger-faults` | before 65909b7 | 10 of 10 epochs settled, in at most 268 ms, with 70 ms between sites |
| `ledger-outage` | before 65909b7 | Ledger down for 62 s (3 epochs); all 1,510,069 owed messages received; 7 of 7 epochs settled once |

The remaining figures are from one 32-core AMD EPYC VM over loopback, either idle or shared with other work. Semicolons separate
runs, and "full" is 6,000 relays and 40,000 streams.

## Replication alone

`GOMAXPROCS=8 go test ./internal/ledger/replica -run '^$' -bench Propose -benchtime 0.7s`, idle, median (range) of 6 runs.
Five replicas and the writers share one process and one disk, with TLS, 200 B commands, no signatures and an empty state machine.

| Writers | Commands/s | p50, ms | p99, ms |
|---|---|---|---|
| 1 | 1,179 (1,134 to 1,416) | 0.8 | 1.4 |
| 1,000 | 201,000 (178,000 to 220,000) | 4.6 | 12 |
| 10,000 | 455,000 (423,000 to 497,000) | 18 | 67 |

## Settlement

`go -C bench build -o ../bin/ ./cmd/... && bin/bench-settlement --epoch 10s` at 79a666e, idle. Five node processes of
2 cores each hold 40,000 streams and no open case; 6,000 relays watch, each on its own TLS connection. The verifier checks
the payouts. A node uses 0.5 core, with keepalives every second, and 300 to 355 MiB.

| Leader at the epoch's close | Until acknowledged, ms | Target, ms | Until the last relay sees it, at most, ms |
|---|---|---|---|
| Healthy | 175; 250; 149 | 1,000 | 152 |
| Killed | 485; 679 | 3,000 | 607 |
| Frozen | 1,242 | 3,000 | 3,022 |

"Acknowledged" is a linearizable `GetSettlement`. A relay that watches a frozen node waits for its heartbeat timeout,
which is 11 s with 600 s epochs.

- **Ten times the size** (`--relays 60000 --streams 400000 --watchers 6000 --epoch 8s --faults none,none,none`): acknowledged
  in 680; 476; 428 ms, with 1.0 to 1.2 GiB a node. 54,000 relays were absent and unpaid. The run was stopped after 110 s,
  during the sponsor's first watch update of 400,000 routes, so its export was not verified.
- **Growing history** (`--epoch 2s --snapshot 1000000` at 2583a8b, shared): the largest node used 359, 386, 363 and 373 MiB at
  epochs 15, 30, 45 and 60. All 60 settlements were acknowledged in 103 to 342 ms.

With 70 ms between all sites and an empty ledger: `go test ./test/failover -run '^$' -bench . -benchtime 10x`, shared
(load 80), five nodes in one process, 10 runs each. The time ends at a follower's linearizable read.

| Leader, 5 ms before the close | Median, s | Maximum, s |
|---|---|---|
| Healthy | 0.14 | 0.15 |
| Stopped (connections close) | 0.56 | 0.61 |
| Silent (freeze, power loss) | 1.57 | 1.59 |

## State machine, beacon and history

`go test ./internal/ledger/state -run '^$' -bench . -benchtime 500ms -cpu 2`, shared (load 75), one run. An earlier run at
load 7 settled in 22.5 and 345 ms.

| Operation | 6,000 relays, 40,000 streams | Ten times that |
|---|---|---|
| Settle an epoch | 21 ms | 238 ms |
| Seal and reveal an ordinary round | 11 µs | 43 µs |
| Presence report that names every relay | 63 µs | 3.6 ms |
| Apply a transfer, without its signature check | 1.2 µs | 0.9 µs |
| Assign every stream in one round (worst case) | 349 ms | 7.3 s |
| Lowest relay load over the mean, after that | 0.91 | 0.87 |
| Snapshot and hash | 22 ms | 177 ms |
| Restore, with the invariant check | 161 ms | 1.9 s |
| Snapshot size, heap | 5.7 MiB, 33 MiB | 60 MiB, 325 MiB |

The presence report and the assignment grow faster than linearly.

`go test ./internal/beacon ./internal/ledger/historystore -run '^$' -bench . -benchtime 300ms`, shared, one run, 5 members:

| Operation | Time |
|---|---|
| Key generation, CPU of all members | 77 ms |
| Sign a share | 0.37 ms |
| Combine and verify | 3.4 ms |
| Verify one round; each in a batch of 128 | 2.2 ms; 0.48 ms |
| Append a 256 B record | 0.87 µs |

## API

From the `bench-settlement` run above, full, 5 calls each.

| Call | Median / maximum, ms |
|---|---|
| `Submit` | 1.8 / 2.2 |
| `GetNetwork`, `GetRelay`, `GetStream`, `GetAuditTarget` | at most 1.1 |
| `ListRelays`, a page of 2,000 | 5.5 / 10 |
| `ListStreams`, filtered | 20 / 49 |
| `ListStreams`, all 20 pages | 122 / 329 |
| `Search` | 18 / 30 |
| `GetSettlement` with charges | 44 / 54 |
| `ListEarnings` | 1.8 / 2.4 |
| `ListStatementLines` | 5.3 / 6.5 |
| `GetInclusionProof` | 1.3 / 2.0 |
| First watch update of a relay | 2.2 / 3.4 |
| First watch update of a sponsor of 40,000 streams | 236 / 278 |
| `Backup` | 149 / 221 |

`Export` waits for the next round and grows with the history. So does `Backup`: 821 / 1,003 ms after 60 epochs (shared).

## Cases under a flag storm

`GOMAXPROCS=5 go test ./internal/dashboard -run '^$' -bench FlagStorm -benchtime 20x` at 6e72b87, shared (load 140). Three nodes,
6,000 relays, 40,000 streams and 5,894 open cases, without votes. Pages are fetched over HTTP, without a browser.

| Call or page | Mean / worst of 20, ms |
|---|---|
| `ListCases`, 500 cases; of one relay | 7 / 13; 3 / 6 |
| `GetCase` | 3 / 18 |
| Overview | 54 / 85 |
| Cases; case | 8 / 13; 3 / 8 |
| Relay | 7 / 18 |

## Cost of the test tools

| Command | Cost, shared |
|---|---|
| `make ledger-seeds` (virtual time) | About 0.35 CPU-seconds a seed |
| `make robustness` | About 3.5 minutes on 9 cores |
| `go test -bench FullPlan ./internal/sim/plan` | 63 ms and 23 MB for each process to plan a full-scale run |

# Figures of earlier commits

The [benchmarks](../docs/benchmarks.md) once mixed several releases, and now describe one commit, a050a4fd. These measures were not repeated on it, for lack of machine time. That commit's own
docs/benchmarks.md has the earlier values of all that were repeated. The machine is a 32-core AMD EPYC VM. "Idle" means that it ran nothing else. The first release's figures have [their own file](first-release-figures.md).

Where the page did not name a figure's commit, the commit given is the one that wrote the figure into the page.

## Client libraries

`make bench-peers BENCH_FLAGS="--only clients"` at 2e5b044b. At 10 messages/s, shared, in two runs, the publisher took 1,822; 1,888 µs a message (nats.go 1,033; 1,048), the subscriber 259; 249 (240; 230), and the p99 was 1.3; 1.1 ms (0.7).
The third release's publisher, subscriber and p99, idle, were 23.6 µs, 6.3 µs and 2.3 ms on exact arrivals; 11.2, 5.7 and 2.3 on clumped ones; and 48.9, 72.0 and 13.2 on 500 streams.

## Failover with a live backup

Written in 92505346.
`make bench-failover BENCH_FLAGS="--live-backup --library-cores 3 --subscribers 200 --streams 10 --rate 10000"`, shared, one run. A stall is timed from `Publish`, so it includes the publisher's latency budget.

| Fault | p99 stall with a live backup, ms | Before the fault |
|---|---|---|
| Kill | 16.9 | 17.9 |
| Freeze | 20.5 | 24.8 |
| Drop 10% | 22.7 | 20.7 |

With 5,000 subscriptions in one process the second release took 62 to 95 ms, and as much before the fault.

## The third release under overload

`taskset -c 0 bin/streamjury-sim run scenarios/overload.toml` at befb9ec, idle. It delivered every owed message.

| Load | Delivered/s | p99, s |
|---|---|---|
| 10 times | 8,023; 7,670; 10,255 | 92; 99; 99 |
| 50 times | 4,637; 2,718; 6,283 | 86; 92; 94 |
| 200 times | 9,497; 7,436; 7,798 | 72; 77; 80 |
| The base for 30 s, with the backlog | 31,157; 36,041; 18,723 | 56; 61; 64 |
| The next 10 s | 144,230; 91,319; 60,536 | 28; 33; 36 |

## Joins behind a slow link

Written in 33441077, from a shared machine, with `go -C bench run ./cmd/bench-join --issuer-cores 1`.
Behind `bench/cmd/bench-join/limit-link 750 QUEUE_SECONDS`, the issuers' link carries 750 packets a second, and so needs 20 s for `--devices 5000 --concurrency 5000 --issuers 10 --until grant`:

| Queue | 99% have joined | All | All, with `--only-tls`; one run |
|---|---|---|---|
| 0.2 s | 44; 40; 43 s | 50; 47; 47 s | 131 s |
| 4 s | 71; 53; 85 s | 98; 76; 117 s | 304 s |
| 10 s | 84; 69; 69 s | 126; 116; 69 s | |

## One relay on a hot stream

Written in 4e77cab7, idle, three runs. With `bin/bench-peers --only relay --runs 1 --relay-systems streamjury --relay-cases hot --relay-step-time 1s --relay-server-cores N`,
at p99 ≤ 10 ms one core made 3.5; 2.7; 5.6 million deliveries/s, and four made 15.3; 14.1; 0.02 million.

## Gateway

Written in 92505346, of a [prototype](gateway.md#the-added-delay), idle. `go test ./test/gateway -run '^$' -bench Watchlist -benchtime 1x -rate 105000 -nats-input` publishes through a second gateway. It carried 104,700
messages/s in 211 to 213 MiB, and added 1.3; 1.8; 1.3; 1.4 ms at p99.

Written in fa1eae45. With `-bench SlowHTTPClients`, 128 GETs of 64 streams read none of 64 MB. The gateway serves 64 of them, its limit, and peaks at 1,484; 1,402; 1,074 MiB before it disconnects them.

## Ledger

Written in 8bc646fb. After a whole year of 2% churn with 150 relays, the snapshot was 18.5% above a new one: `go test ./internal/ledger/state -run Churn -churn-relays 150 -churn-epochs 52560`.

Written in 8bc646fb. Under 500 false flags a minute, the index of closed cases takes 5.5 GB a year, and stays beyond the retention.

Written in 0d0518f4.
`bench-settlement --relays 3000 --epoch 600s`, idle, on five nodes of two cores, times 50 transfers a second during a network's start. While 40,000 streams are created and assigned, which takes
2.1 to 5.1 s, their p99 is 1.9 to 2.5 s. While 160 publishers register runs and ten sponsor daemons fetch their views, it is 0.7 to 0.8 s.

## Commands

Written in 67a4b0eb. In `go test ./internal/cli -run '^$' -bench Commands/relays=6000 -benchtime 3x -cpu 6`, shared, a repeated `stream import` took 258 ms. Starting a process adds about 25 ms.

Written in 8bc646fb. As a separate process, with three ledger nodes that received every relay's keepalives, `stream list --unhealthy` took 1.3 to 2.2 s.

Written in 15a9a234. `streamjury devnet` was ready 1.5 s after its first start.

The last values of 2,000 streams in Node are in [node-client-cost](node-client-cost.md).

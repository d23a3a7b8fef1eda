# The CPU cost of a whole network

## Problem

The aim was 1.6 times 07b094b's deliveries per CPU-second, and twice with a longer batch interval. Version 2 started at 0.7.
**It ends near 0.87, and at 0.87 to 1.09 with 8 ms, so the aim is missed.**

Figures are from `scenarios/cost/`, on a 32-core machine with a load average of 60 to 320. One binary varied by a third from minute to
minute, so the binaries of a comparison ran at the same time. That makes their delays useless, and each figure is one run.

## Roofline

A batch of these workloads holds about one message. In the reference, 182 messages a second and the heartbeats make about 3,800
receptions at relays, each of which wakes a process for only six deliveries. With warm unit costs (write 11 µs, read 6, verification 27),
a delivery costs 17 µs, and its share of a reception 8. The aim was 44 µs, of which the ledger takes 7.

That left room on paper, and it was my wrong guess. Nothing is warm in a process that runs for 200 µs and then sleeps: by `perf`, a
verification took about 47 µs. Version 2 also added that verification, acknowledgements, encryption, and a goroutine between the socket and `Next`.

| Share of the role's CPU, before, in % | Relay | Subscriber | Publisher | Ledger |
|---|---|---|---|---|
| The Go runtime's monitor thread | 15 | 9 | 22 | 21 |
| The rest of the scheduler | 12 | 17 | 16 | 19 |
| Verification of frames | 17 | 4 | | |

## Options

| Option | Measured | Outcome |
|---|---|---|
| Raw system calls on sockets, and a loop that yields only after 0.5 ms. An ordinary call wakes the monitor thread, which then polls every 20 µs. | The table below; the two were not separated | Chosen. A busy loop or reader makes ordinary calls again, because that thread preempts goroutines and polls for those that starve. |
| Measure the bandwidth once a second, not four times | Was 2.5% of an idle relay | Chosen |
| Delay TCP acknowledgements on fast streams, where they take 11% of a subscriber | 17,212 deliveries per CPU-second against 17,171 | Rejected |
| One thread for each subscriber process, not four | 37.1 against 39.3 CPU-seconds, in successive runs | Rejected: it changes only the simulator. |
| Heartbeats of all streams at common times | Not built | At full scale a publisher's streams hardly share relays, and a large publisher would send bursts. |
| The relay holds batches for 8 ms | Model only: 19% fewer writes at the `published` load | The publisher's interval does that, and saves receptions too. |
| No verification in the relay | Not built; 19% of a relay afterwards | A publisher could get its relays slashed. |

Deliveries per CPU-second. "Before" already has [the publisher's rounds](client-cost.md). Subscribers of one process share signature
checks, except in the last column.

| Scenario | 07b094b | Before | After | With 8 ms | With `separate_clients` |
|---|---|---|---|---|---|
| `reference` | 14,236 | 10,342 | 12,249 | 12,377 | 8,937 |
| `tiny-bursts` | 10,667 | 7,871 | 9,452 | 9,961 | 7,042 |
| `published` | 16,812 | | 14,821 | 18,296 | 9,284, run alone |
| `published`, a minute later | | 12,343 | 14,158 | | |
| `idle` | 4,158 | 2,883 | 3,620 | | |

An earlier comparison was worse: 9,884 against 07b094b's 12,514 on `reference`, and 7,681 against 8,850 on `tiny-bursts`. The first
trial of raw calls, before the publisher's rounds, gave only 10,325 against 10,048, with `perf` attached to the former.

The comparison slightly favors 07b094b, whose simulator intercepted deliveries on the relay's fast path. Today's sends a quarter
through goroutines.

## Idle cost

30 s of `agreement-600.toml` without its droppers, at 5,054 deliveries/s, took 2.5 cores: subscribers 53%, relays 24%, ledger 10%,
publishers 9%, sponsors 4%. A relay took 0.005 core and 13 MiB, and a subscriber process 174 MiB for about 2,350 subscriptions.

I had suspected the ledger watch and garbage collection; neither reaches 1.4% of a relay. Its maintenance takes 15%. A subscriber process
spends 40% in the scheduler, because nearly every frame wakes it. A maintenance timer that stops while nothing is due would
save a few percent of the network, and was not built.

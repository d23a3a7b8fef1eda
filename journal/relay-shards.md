# Verification and several cores in the relay

## Problem

In version 2 an invalid batch is the relay's fault, so it must verify each one. Version 1 also had one mutex and one event
loop, so a stake could use only one core. The aim was to add both and keep 2.5 times nats-server's rate on one core.

Figures are from `bench-peers --only relay` on six cores of a machine with a load average of 25 to 200, with 5,000
connections on 100 streams. They are noisy.

## One core

Deliveries/s at p99 of 10 ms or less, in alternating runs with 2 s steps:

| nats-server | 07b094b | Version 2 | Version 2 over nats-server |
|---|---|---|---|
| 38,400 | 106,900 | 49,300 | 1.3 |
| 38,800 | 99,700 | 83,600 | 2.2 |
| 24,800 | 64,800 | 49,700 | 2.0 |

The aim was missed. In a profile at 90,000 deliveries/s, receiving and verifying batches takes 7.8% of the time, writing
78%, and the feeds' own logic with its locks about 2%. That does not explain the whole difference. The publisher's 1 ms
batch interval now counts in the latency too; its share and that of the noise were not separated.

| Verification, µs for each signature | Three runs | Outcome |
|---|---|---|
| Plain | 41, 40, 33 | |
| With a cached key | 27, 28, 27 | Used for a read that holds one frame |
| A batch of 1 | 44, 43, 42 | My first choice, on the wrong guess that a batch is never slower |
| A batch of 2; of 4; of 16 | 26 to 29; 22; 16 to 19 | Used for the other reads |

## Several cores

| Option | Outcome |
|---|---|
| Give each stream to one loop | Not built: the hot stream, which is the reason for more cores, would still get one. |
| Give each connection to one loop, and share a stream's log under its own mutex | Chosen. Retained bytes never change, so a loop holds the mutex only to find them. |

Waking a loop costs about as much as a write, so a stream's connections fill one loop with 64 before the next gets any.

| At 160,000 deliveries/s | p50, ms | p99, ms |
|---|---|---|
| One core | 17, 12, 20 | 44, 33, 57 |
| Two cores | 9, 5, 3 | 39, 38, 19 |

## One hot stream

`bench-peers --only relay --relay-cases hot` has 300 connections on one stream. A pass over them takes milliseconds, in which the
loop read nothing, so a batch waited for one pass to be read and for another to be written. A pass now lets the loop read after every
32 feeds. It keeps its turn: at the back of the queue, a large audience would wait for all other streams after each slice. Feeds
beyond 64 a shard are now spread evenly, not in blocks of 64, which matters only on several cores.

p50 / p99 in ms at fixed rates, one run each, on 12 cores of a machine with a load average of 60 to 120:

| Million deliveries/s | Cores | Before | After |
|---|---|---|---|
| 2 | 1 | 3.9 / 10.1 | 2.6 / 6.6 |
| 4 | 1 | 6.6 / 13.0 | 4.0 / 10.2 |
| 8 | 1 | 57 / 150 | 39 / 59 |
| 8 | 4 | 3.7 / 11.1 | 2.3 / 10.6 |
| 12 | 4 | 4.7 / 14.9 | 2.4 / 10.8 |
| 16 | 4 | 9.4 / 49 | 3.1 / 14.0 |
| 24 | 4 | 151 / 359 | 27 / 89 |

One core saturates near 8 million, and four near 24 million.

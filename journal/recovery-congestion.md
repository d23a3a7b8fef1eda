# Recovery must not cause the overload that it reacts to

## Problem
The first version of the [backup mechanism](primary-and-backup.md) passed 10,000 seeds of its model and every socket test.
In the simulator's reference scenario a partition of 25 s then cut deliveries from 80,000/s to 14,000/s for the rest of the run.

The wrong guess was that a further link is cheap. The model had no capacity, and the core hedged every slow dial with
another, so a subscriber that was cut off dialed all of a stream's relays. When the path returned each sent the whole
backlog, every feed was late, and lateness replaced feeds and requested the backlog again.
[Version 1 had met the same effect](subscriber-overload.md).

## Changes
- At most two backup links, of which one is live.
- A late feed whose delay is falling has not failed. A second late feed is closed, and the next attempt waits twice as long.
- A backlog is cancelled by closing its link. `SetMode` leaves it in flight.
- A client runs 64 handshakes at once, and 16 for each relay. A dial's timeout restarts when it gets its turn.
- After a silence that ended by itself, a link waits longer before it calls the next one a fault.

These went in together, so their separate gains are unknown. The model now has a bottleneck that the connections share.
Time to catch up after an outage of 75 s, with 20 honest relays:

| Capacity over the stream's rate | At best | First version | With the changes | And closing a backup beside a primary that catches up | And a backoff after that |
|---|---|---|---|---|---|
| 1.2 | 375 s | not in 3,750 s | 439 s | 1,235 s | 404 s |
| 1.5 | 150 s | 852 s | 164 s | 164 s | 164 s |
| 3 | 38 s | 89 s | 148 s | 47 s | 47 s |
| 10 | 8 s | 14 s | 21 s | 16 s | 16 s |

At capacity 3 both feeds were catching up, so both stayed. Closing one made capacity 1.2 worse: its frames in flight
stopped the primary's progress for a moment, which opened the next backup. At half the needed capacity, goodput rose from
78% of the possible to 95%.

## On real processes
40 relays, 2,400 subscribers, 24,000 deliveries/s and a partition of 25 s, all on three cores that other work shared. One run each:

| | Deliveries/s, 7, 17 and 27 s after the partition | Received | Subscriber memory |
|---|---|---|---|
| First version | 91; 2,536; 0 | 34% | 2,181 MiB |
| Final | 9,703; 12,151; 12,267 | 100% | 851 MiB |

The load before the partition already took 2.4 of the three cores. In a longer run the final version had caught up about 80 s after the
partition, but for the first 30 s it delivered 7,000 to 14,000 a second, well below its earlier rate. Without the limit
on cores neither version collapsed, and repair traffic fell from 12,418 to 4,046 messages/s.

The cost: when the primary and the first two backups all hang, failover waits for a connect timeout of 5 s, where it took under 1.5 s.

## Catching up after a partition of 75 s
In `honest-partitions`, 41 subscriptions lacked 2,869 messages 13 s after the partition. The wrong guesses were the
publisher's dial timeout and a stale route at the publisher: with 1,200 subscribers no publisher dial timed out later than 2 s
after the partition, and the last late batch arrived within 6 s, whether the partition was one-way or two-way.

The limit is the subscriber process's CPU. It must take the backlog and several handshakes for each subscription, because
substitutes return their positions within seconds and slow dials are hedged. The handshake limit failed just then: a
slot expired after a fixed 500 ms, while handshakes took 1 to 2 s, so the limit of 64 at once became one of 128 a second.
The slot timeout now follows the fastest recent handshake, which is slow only if the host is.

The same scenario with 45 relays, 20 streams and 2,400 subscribers in one process, on 32 cores that other work overloaded.
Each row ran at the same time. Messages missing at the deadline, of about 840,000:

| Load average | No handshake limit | Fixed slot timeout | Adaptive slot timeout |
|---|---|---|---|
| 370 | 7,872 | 846 | |
| 350 | | 4,597 | 260 |
| 140 | | 0 | 0 |
| 70, with 16 threads in place of 4 | | 0 | 0 |

The runs vary too much to give the size of the gain, and a host without spare CPU still catches up late. At load 140 the
process ran for 15 s of CPU time in the 13 s, and its threads waited 39 s for a core.

Streams on the minority side also stopped during the one-way partition: the delivery p99 was 48 s, and 2.6 s with a two-way
partition. The likely cause is that the simulator keeps delivering the ledger's watch, so relays there see their substitution.
Real TCP stops without acknowledgements: in a network namespace, 1 of 10 writes a second apart arrived. The harsher model stays.

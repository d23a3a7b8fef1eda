# The cost of a relay that mostly sleeps

## Problem

The aim was twice the third release's deliveries for each CPU-second. The cost scenarios ended after 30 s, before any periodic work, and gave each relay one thread, which
no deployed relay has. The new ones last 480 s and give it four. They showed, in µs a delivery, on a shared machine:

| Scenario | Commit | Relay | Subscriber | Publisher | Ledger | Sponsor | All |
|---|---|---|---|---|---|---|---|
| `delivered`, a hundredth, 420 s | befb9ec | 162 | 177 | 17 | 29 | 8 | 393 |
| | 95a78f24 | 127 | 125 | 18 | 31 | 8 | 310 |
| `published`, 20 s | befb9ec | 34 | 68 | 5 | 2 | 1 | 111 |
| | 95a78f24 | 35 | 75 | 5 | 2 | 0 | 118 |

At the `delivered` load every role used 55 to 70 µs for each context switch. A relay had about 13 events and 4 ticks a second, and made 136 switches. `strace` showed why.
A batch woke the shard of its link, then that of its stream, and each woken goroutine a further thread to look for work. A tick woke all shards. The runtime's monitor thread woke for each Go timer
and each ordinary system call, and then polled every 70 µs.

## Limit

One switch for each event, 85 writes of about 20 µs with cold caches, and 9 checks of a signature: 3 ms a second, or 55 µs a delivery. The relay used 7.

## Options

Variants of one row ran at the same time, for 60 to 75 s.

| Change | Measured | Outcome |
|---|---|---|
| `GOMAXPROCS=1` for good | 138 to 106 µs, and 45% fewer switches | The bound for the next row |
| One thread until the process uses a quarter of a core, or reports a queue delay | With the next three rows: 140 to 98 µs, and 74% fewer switches | Chosen |
| The tick from a kernel timer | The monitor thread fell from 14% of the profile to 3%, with the next row | Chosen |
| A loop needs the monitor thread after 5 ms, not 0.5 | | Chosen |
| A link that was quiet for 250 ms is acknowledged at once | Not separated. The `Ack` can carry TCP's, and confirms up to 250 ms sooner. | Chosen |
| Check only connections that had traffic, or whose time has come | 5.7% of the profile to 1.5% | Chosen |
| Wake a loop by a past deadline, not an eventfd | With the [last table layout](signature-tables.md), at the `published` load: 24.0 to 22.9 µs | Chosen: it is also less code |
| Fill one shard before the next | Not built | Connections never move, so a burst would be left on one core. It also leaves handshakes and WebSockets as they were. |
| Longer heartbeat intervals, or fewer pings | They are 860 frames a second beside 3,270 deliveries | Rejected: both are how a subscriber notices a silent primary. |
| Check the streams once a second | 3.5% of the profile at four times | Not built at first: it would delay a relay's turn to its peers. See the [second pass](#second-pass). |
| TCP keep-alives | They start after two minutes of silence, which heartbeats prevent | Nothing to gain |
| A smaller header | Computed: 12 of a packet's 380 bytes, now that the predecessor's hash uses the two fields that were mostly empty. A write's cost hardly depends on its size. | Not built |

The price of one thread is the start of a burst. From 550 to 200,000 deliveries a second on four cores, the first second's p99 was 21 ms in one run and 6 in another, against 6.5 and 7.1 with fixed threads.

## Result

ae61f750 against befb9ec, with the clients' changes, in three alternating runs of 480 s. [Benchmarks](../docs/benchmarks.md#whole-networks) has the two scenarios. The halved `delivered.toml` ran beside them:

| A hundredth | Deliveries for each CPU-second | befb9ec | Ratio | Relay, median µs | befb9ec |
|---|---|---|---|---|---|
| Four threads for each relay | 4,447; 4,322; 4,384 | 2,554; 2,396; 2,560 | 1.74; 1.80; 1.71 | 93 | 160 |
| One thread | 4,410; 4,252; 4,363 | 2,709; 2,541; 2,726 | 1.63; 1.67; 1.60 | 91 | 134 |

At a fiftieth the ratio is 1.82, so **the `delivered` load misses the aim,** by about 23 µs a delivery. The relay's samples of itself, which befb9ec lacks, cost about that much: 0.12% of a core, measured apart, is 23 µs at 52 deliveries a second.
The relay is at 1.8 times its limit with them, and 1.4 without. In befb9ec's second run the processors waited 1,172 s for their host, and in the other five 27 to 263 s.

## Second pass

A profile of all 120 relays of `delivered`, in steady state. A relay made 55 context switches a second, and the network sent 3.1 TCP segments for each delivery.

| Share of a relay | % |
|---|---|
| Writes to subscribers | 28 |
| Samples of itself, with their estimated share of the scheduler | 26 |
| The tick, without its `Ack` frames | 10 |
| Reading and verifying the publishers' frames | 12 |
| `Ack` frames | 6 |
| The rest: mostly the scheduler, the ledger's watch and pings | 18 |

Five networks then ran at once for 480 s, on six cores each. It is one run, and the processors waited 1,710 s for their host, so every figure is worse than above.

| Version | Deliveries for each CPU-second | Ratio | Relay, µs | Publisher | Subscriber | Million segments, with the set-up |
|---|---|---|---|---|---|---|
| befb9ec | 2,126 | | 192.5 | 21.4 | 227.0 | 13.3 |
| Before this pass, which had 1.82 above | 3,502 | 1.65 | 125.6 | 20.7 | 106.4 | 11.9 |
| With [fewer, longer samples](self-check.md#fewer-longer-samples) | 3,771 | 1.77 | 106.1 | 20.5 | 106.0 | 11.5 |
| And a tick of 1 s, unless something requests 250 ms | 3,807 | 1.79 | 104.2 | 20.7 | 105.4 | 11.6 |
| And an immediate `Ack` on a link with under ten reads a second | 3,837 | 1.80 | 101.4 | 20.2 | 106.2 | 11.5 |

That is 10% together, and the last two steps are each near the noise. A later step checks quiet streams every 4 s in place of every tick. It was about 3% of a relay's profile, and was not measured by itself.

**Wrong guess.** I expected 8% of a relay from the tick, and got under 2%, or 4% with the `Ack`. The likely reason is that the first tick of a second pays the cache misses for all four.

**A bug of mine.** The request for a tick preceded the record of a frame's lateness, so a quiet link's streams turned to a peer after 3 s. A review found and reproduced it; my test had set the field directly.

What remains is flat, and mostly cache misses and wake-ups:

| Option | Estimate | Why not |
|---|---|---|
| Fewer packets | Deliveries, heartbeats and their TCP acknowledgements are three quarters of the segments | Each is one frame on an otherwise silent connection. Heartbeats and pings are how a subscriber notices a silent primary. |
| One thread for an idle ledger node, issuer or publisher | 10 to 13 µs | Those are busy at full scale, so only the small scenario would gain. They also have no queue delay to tell a saturated host from an idle one. |
| No kernel timer around each borrowed read of a subscriber | 4 µs | Leaving the timer armed costs as much in wake-ups. |
| No second check of the signature in a relay's own sample | 1.5 µs | It is the test for an altered batch. |

**On a cluster** a worker with 1,500 deliveries a second used 0.9 cores, and its tunnel 0.3 more. Subscribers took 57% of the 0.9, and relays 27%, with the same shares within a relay as here, apart from the simulator's delays. A delivery thus costs
a relay 1.6 times as much as on one machine, and a subscriber 3.6 times. There each device checks its own signatures (13%), and the scheduler takes 27%. No profile of befb9ec on a cluster exists, so why the ratio does not carry over is not shown.

## The peak rate

At saturation 65% of the relay's core is in `sendto`, 13% in TLS and its prefetch, and 6% in signatures, which were 8%. Nothing here changed the write, and no gain could be measured.

| Ratio to nats-server at a p99 of 10 ms | Current | befb9ec |
|---|---|---|
| Idle machine | 1.96; 1.17; 2.20 | 2.33; 2.00; 2.04 |
| Shared machine | 1.40; 2.20; 2.17 | 1.00; 2.22; 2.63 |

The first row looked like a regression. In 16 steps of each version at a fixed 100,000 deliveries a second, on the idle machine, the median p99 was 13.7 ms against befb9ec's 20.8, and both ranged from under 7 to 40 or more.
One difference was real. The benchmark's four other relays have no publisher, and since a restarted relay asks its peers for the last values, they kept following the measured one: 220 further feeds and rising, beside 5,000 subscribers.
A stream without a subscriber now leaves its peer after the backlog, which removes them. That is over 4% of the writes, and below the noise of the peak on a shared machine. The kernel's `sendto` is 70% of the core.

TLS records written without `crypto/tls` remain the only known gain, about a tenth of a write. I did not build them, because they would take over key updates and nonces.

## The stall after a kill

`failover.toml` up to its kill, with four threads for each relay, on 12 cores of a machine with a load average of 30 to 58. The p99 in ms, in alternating runs:

| befb9ec | 8272fcb6, before these changes | 33441077 |
|---|---|---|
| 184; 167; 115 | 205; 98; 218 | 114; 116; 104 |

That does not overturn [the idle machine's result](failover-stall.md#after-a-kill), where the current code is about 25 ms slower.

## Wrong guesses

- That the scans of idle connections were the main waste. They were 6%, and the runtime's wake-ups 40%.
- That each signal of the CPU timer ends a window of 10 ms. The kernel samples user time, so two signals could enclose a single handshake, and a relay at a tenth of a core never gave up its threads.
  I noticed only because a test of the burst showed no price at all.
- That CPU time alone shows load. A review pointed out that a relay on a saturated host gets little of it, and would have given up its share of the scheduler.

I doubled `delivered.toml` after its first results, because the ledger's fixed cost was a tenth of it, against 2% at full scale. That favors the ratio, so both sizes are measured.

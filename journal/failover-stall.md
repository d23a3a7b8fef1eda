# The stall after a relay fails

## Problem

The targets were a p99 stall of 1 s after a kill and 3 s after a freeze. A subscriber's stall is its longest time from
publication to delivery after the fault. At 100,000 deliveries/s a freeze cost 2.4 s, but at 300,000 it cost over 4 s.

`make bench-failover BENCH_FLAGS="--rate 300000 --library-cores 16"` runs five relay processes, one core each, and 5,000
subscriptions in one client.

## Cause

The stall grew with the stream's rate, and a stream's subscribers finished within a few milliseconds of one another.
They were catching up in lockstep, at over 1 ms a message. The backlog of 2 s, 12,000 messages over all streams, had
left the client's signature cache of 8,192 entries. One subscription verified each message again while the others
waited for it, and then for the scheduler.

| Change | Freeze p99, shared machine, 3 s phases |
|---|---|
| None | 3.7 s (one run) |
| Wait on a `sync.WaitGroup` in place of a `sync.Once`; my first guess, and not the main cause | 3.3 s; 3.1 s |
| Also 65,536 cache entries | 2.7 s; 2.3 s |

Idle machine, three alternating runs; no message was lost in any:

| p99 stall, ms | Before (1fc5c36) | After (4f1a302) |
|---|---|---|
| Kill | 438; 394; 336 | 481; 305; 348 |
| Freeze | 4,563; 4,584; 4,379 | 2,188; 2,111; 2,028 |

Of the 2 s, 1.9 s is detection: 1 s of silence and 0.9 s for the pong. The cost is the larger cache in every client. A
client that receives over about 20,000 distinct messages a second will meet the same effect again.

## The libraries' CPU time

They take 27 µs a delivery. A profile at 100,000 deliveries/s had 32% in system calls, 16% in the scheduler, 12% in the
signature cache and verification, and 7% in the publisher's writes. Nothing stood out, so nothing else was changed.

## A frozen backup behind the dial limit

One run of `scenarios/failover.toml` had a p99 of 4.1 s after a freeze, where the others had 1.7 s. A trace of each subscription's events, in a copy of that scenario with eight freezes
of 7 s, showed the cause. A client runs 16 handshakes with one relay. When a frozen relay's own subscribers redial it, they hold all 16, and a subscription that needs that relay as its *backup* waits in the
queue. That wait counted as the client's own for 2.5 s, before the relay counted as hanging; 1.1 s + 2.5 s + 0.5 s is 4.1 s. befb9ec has the same code, so whether a run shows it is chance.
The wrong guess was the new pacing of dials under overload.

The dials of a backup now have their own 16 slots, and that backup hangs as soon as a handshake outlasts its slot timeout with no other accepted: 0.5 s, or longer while all of the client's
handshakes are slow. My first version used that timeout for a primary too. But a primary's hanging counts as its loss, and a busy honest relay may queue a handshake for 2 s.

With three freezes a run, the p99 is now 2.0 to 2.1 s, and befb9ec's 2.9 to 3.5 s, at 1693544f. The [benchmarks](../docs/benchmarks.md#overload-and-failover) have later runs.

## After a kill

The p99 was 47 to 51 ms, against 16 to 40 ms at befb9ec; the medians differ by about 1 ms. In traces on an idle machine the longest stalls belong to messages that were published in the millisecond of the kill.
They spend 5 to 50 ms until the connection closes, and the rest in the queue for a dial slot and the handshake, while 300 subscriptions of two processes dial at once. None waits at the overload gate.
The publisher's latency budget, which raised the p99 of every delivery to 15 ms, may explain a part; that was not measured apart.

One pass fewer through the event gate for each dial gained nothing (62, 81 and 98 ms, against 58, 62 and 74 ms, with three kills a run), and was not kept.

**That difference came from measuring one kill a run.** The subscribers of a stream share its messages, so the p99 of one kill says mostly whether a message was published near it. A later comparison had six kills of a tenth of the
relays in each run, 5 s apart, with `failover.toml` at three times its rate: about 1,800 stalls a run. Both versions logged their link events, and alternated on an idle machine. One run of befb9ec was lost to a bug in my script.

| ms | befb9ec | d41d9802 |
|---|---|---|
| Stall, p99 | 66; 69 | 65; 68; 76 |
| Stall, p50 | 11; 11 | 16; 13; 17 |
| From the kill to the close, the median of each kill | 7 to 13 | 7 to 11 |
| Then in the queue for a dial | 4 to 23 | 0 to 17 |
| Then the handshake | 11 to 22 | 11 to 19 |
| From the kill to the backup's acknowledgement, the p99 of each kill | 43 to 92 | 44 to 94 |
| Any delivery, p99 | 8; 9 | 15; 15; 16 |

So the failover is as fast, and the stall has the publisher's [latency budget](latency-budget.md) on top, as every delivery does. The queue and the handshakes are the CPU time of two processes with 150 dials each. Their profile is flat:
TLS 18%, the socket 12%, and the decoding of routes 3%. Nothing was changed.

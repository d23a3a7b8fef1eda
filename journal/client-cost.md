# The cost of the client libraries

## Problem

The relay beat nats-server with the benchmark's own clients, which hid what users pay. `bench-peers --only clients` now runs
the public packages beside nats.go. Its first run, on a machine at load 220, had the subscriber at 0.51 and 0.75 times nats.go
(exact and clumped arrivals), the publisher at 0.92 and 1.74 times, and a p99 3 to 4 ms higher. On 500 separate streams
both cost about as much as in the first release. The simulator held 170 KB for each subscription.

All figures here come from a shared 32-core VM. Its load changes a result by up to 1.8 times, so compare only within one table.

## Roofline

At 20,000 messages/s and a 1.5 ms interval a batch has 30 messages, or 6.4 KB. With warm caches
(`go test ./internal/wire ./internal/publishercore -bench 'Batch|Publish'`):

| role | work for each batch | µs for each message |
|---|---|---|
| Subscriber | Hash and verify 27, copy and decrypt 2, one read about 6 | 1.2 |
| Publisher | Copy, encrypt, hash and sign 32, five writes of 10 to 17 | 2.7 to 3.9 |

The measured 7 and 13 are four to six times that, and nats.go's are 11 and 8. Little of the difference is work for each
message: the publisher's core takes 0.35 µs in full batches. Both processes sleep between batches. In a kernel profile the
scheduler had 28% of the subscriber and 31% of the publisher, the publisher's five writes 27%, and a verification after
the sleep took about 2.5 times its warm time. So the levers are fewer batches and fewer wake-ups.

## Changes

Medians of three alternating runs, in µs of CPU for each message, as publisher / subscriber. The publisher includes the generator.

| variant | exact | clumped | clumped p50, ms |
|---|---|---|---|
| Before: a 1 ms Go timer for each stream, a writer goroutine for each relay | 31.1 / 11.4 | 18.4 / 10.6 | 2.0 |
| Shared rounds: 1.5 ms, timerfd, nonblocking writes on the signing goroutine | 23.4 / 10.3 | 13.7 / 10.0 | 1.3 |
| The same with 1 ms | 26.6 / 13.3 | 16.6 / 14.0 | 1.3 |
| The same with a Go timer | 25.4 / 9.8 | 14.7 / 9.8 | 1.8 |
| The same, but waking each writer | 26.6 / 10.1 | 18.2 / 10.6 | 1.2 |
| Shared rounds, and the subscriber's changes below | 23.5 / 9.7 | 12.7 / 9.3 | 1.5 |
| Also raw socket calls | 24.4 / 6.9 | 13.2 / 6.8 | 1.4 |

The timerfd gains delay, and hardly any CPU time: a Go timer is late, which makes batches larger.

The subscriber now hashes a batch once where it did twice (3.8 µs), decrypts it in its one copy, and verifies with an expanded
key (31 to 27 µs). These were not timed apart in the whole benchmark, whose noise exceeds each.

Rounds matter most on 500 separate streams, whose batches now share one write to each relay. They cost delay there, because one
goroutine signs a round's batches before it writes any.

| 500 streams | exact | clumped | p50, ms |
|---|---|---|---|
| 07b094b | 69.2 / 78.1 | 50.3 / 73.7 | 0.5 to 0.6 |
| Before | 65.7 / 72.0 | 47.7 / 68.8 | 1.6 to 2.0 |
| After, without raw socket calls | 40.8 / 63.4 | 30.6 / 63.2 | 2.9 to 3.0 |

## Memory

| for each subscription | before | after |
|---|---|---|
| Idle, live heap and stacks, KiB (2,000 in `bench-failover`) | 38.6 | 27.7 |
| Of that, stacks, with the caller's | 15.4 | 8.2 |
| At 5 messages/s, KiB | 40.9 | 36.8 |
| Idle CPU, µs a second, with the publisher's | 5.0 | 4.7 |
| Simulator, peak resident KiB (2,200 for 15 s) | 92 | 75 |
| Simulator, subscriber's µs for each delivery, three pairs of runs | 27; 33; 23 | 23; 29; 20 |

- The renewal of the grant is a timer, and no longer a goroutine.
- A link continues on a new goroutine after its handshake and after an idle second. The collector shrinks a stack only while
  under a quarter is in use, which left 8 KiB where 4 suffice.
- The grant keeps its relays encoded and its payload keys in one array.
- Each client kept its last 65,536 signature results, with three allocations each. That fills only in a long run, and is the
  likely cause, not measured, of much of the distance from 92 to 170 KB. Each stream now keeps hashes for 3 to 6 s.

Of the 19 KiB of heap that remain, crypto/tls holds about 5. The collector's headroom doubles them.

## Rejected

| option | result |
|---|---|
| One epoll instance for each core reads all links, with no goroutine for each (654f6fc) | 18% less subscriber CPU and 9% less memory in the simulator; with one instance in all, 17% and 7%. That included the gain of raw socket calls, which needs no poller. WebSocket and wrapped connections gain nothing. The guess had been 25% to 30%. |
| A hash chain, for one verification in each read | Not built. A subscriber that keeps up reads one batch at a time, the interval bounds a stream's verifications to 3% of a core unless its batches are full, and the hash adds a tenth to a batch of one message. |
| A table of multiples for each publisher key | Not built. It would mean writing the verification equation here. |
| `Next` reads the socket itself, as in the first release | Not built. It saves one wake-up for each batch, but repairs must continue while nobody calls `Next`. |
| Fewer acknowledgements | They do not appear in the publisher's profile. |

[Later](subscriber-wake-ups.md) `Next` did come to read the socket, and [holds](latency-budget.md) made a hash chain useful.

## The stall with a live backup

A fault adds nothing that the benchmark can tell from its noise. With 200 subscriptions the p99 of 12 runs was 6.4 to 18.2 ms after
the fault and 3.1 to 19.7 ms before it. With 5,000 subscriptions and 100,000 deliveries/s in one process on six cores it was 62 to 95 ms
after and 61 to 93 ms before: that process is three quarters busy.

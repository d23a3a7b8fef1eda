# A gateway for programs in any language

## Problem

Only Go could use many streams. From Python a watchlist of 100 streams took 100 processes and 796 MiB, the pipe carried no binary
payload and no confirmation, and one bad line ended the feed.

## Model

`streamjury gateway` is one `publisher.Publisher` and one `subscriber.Client` behind two front ends, NATS and HTTP. It stores no message.

1. **Subjects.** A stream's name becomes tokens at each `/`, with `%XX` for what NATS or MQTT reserves and for a leading `_`. The token `_`
   ends the name: `streamjury.out.scores.42._.goal.home`. Events other than messages are `….42._gap` and `….42._error`, so
   `streamjury.out.scores.>` has them in order. Clients publish to `streamjury.in.…`, or keep their subjects, given a route such as
   `md.eq.*=eq/{1}`. Routes that overlap each other or the prefix are refused, so nothing loops or is published twice.
2. **Each stream confirms, blocks and fails by itself.** Its input has a bounded queue. A POST, a NATS request and the acknowledgement of a
   JetStream message wait for `WaitForConfirmation`. A gateway never takes a stream back by itself.
3. **A durable source** is a JetStream consumer. Each session resets it to its acknowledgement floor, and ends at any discontinuity, so
   redeliveries never follow newer messages.
4. **Bad messages** (subject, size, unknown stream) get an error: the HTTP status, the NATS reply, and an event on `streamjury.errors`. The feed continues.
5. **A watch** is a [`subscriber.Watchlist`](watchlists.md). The first gateway had its own, which listed streams on the ledger.
6. **NATS output** is one watch. Its cursors are saved each second, once the server has received the messages, or JetStream has stored them if replay
   is on. A broken connection restarts it from them. Each message names its predecessor, so a client that was disconnected can tell.
7. **Each GET is its own watch,** and its cursor is the stream's sequence number, so it survives the gateway. A client that does not empty its queue in 10 s is disconnected.
   The embedded server disconnects slow NATS clients, and never stalls a producer for them.
8. **Duplicates.** Inbound: a sender's retry after no confirmation, and a durable source's unacknowledged messages after a crash; these get new sequence numbers.
   Outbound on NATS: about a second after a crash, with the same sequence numbers; none in the replay. Outbound on HTTP: none for one stream.
9. **Access.** Without an access token every listener must be on loopback, and requests from web pages (`Origin`, or a foreign `Host`) are refused unless
   their origin is listed. Clients of the embedded server cannot publish to `streamjury.out.>`.

[The gateway under faults](gateway-faults.md) revises points 3, 6, 7 and 9.

## Options

| Option | Why not |
|---|---|
| The name as one token | No wildcard for `scores/*`, and MQTT drops a `/` inside a token. |
| No token between name and subject | `eq/AAPL` without a subject would equal `eq` with the subject `AAPL`. |
| One `Publisher` for each stream | It costs a ledger watch and a connection to each relay for every stream. |
| HTTP clients share a log in memory | Fewer tickets, but its cursors die with the process, so each restart is a gap. NATS already is the shared path. |
| Let JetStream redeliver by its timer | After a crash, new messages overtake the unacknowledged ones. |

## What the review changed

| Find | Fix |
|---|---|
| The first design confirmed in groups through `Flush`, and exited when it failed. One stream could stall or end 2,000, and two supervised gateways would take streams from each other. | `Publisher.WaitForConfirmation`, and a queue for each stream. Only a durable source still exits, because its consumer could never advance. |
| "Unknown stream" may mean that the routes lag, so terminating the message would lose it. | The ledger must agree, in a listing that began after JetStream had the message. |
| Core NATS drops input silently, and can drop a gap event. | Both a drop and a reconnection give an error event. The predecessor header is 0 after a gap. |
| One event ID cannot resume a wildcard. | Such a reconnection replays what relays retain. |

A first version started live whenever it had no cursor file, so an interruption in its first second skipped messages silently. It now writes the file first.
It also skipped a stream that had closed while it was down, because the listing omits it. Streams with a cursor now start without a listing.

## Measurements

- **History.** Three runs of 40 kills each (gateways, two or three of five relays, the issuer): 188,157 confirmed messages, each received by GET and from replay,
  none lost, none in a gap, and two duplicates of the durable source in each run. Three planted bugs each failed the check with a lost message: ignoring the cursor file, ignoring
  `Last-Event-ID`, and resuming one message late. A fourth, acknowledging the source before the confirmation, failed the test that stops a majority of the relays.
- **Weight.** The binary grows from 64.7 to 81.4 MB. Fifty runs of `--version` took 1.37; 1.29; 1.06 s before and 1.42; 1.25; 1.16 s after, at a load average near 50.
- **Speed** is in [benchmarks](../docs/benchmarks.md#gateway). In a profile, signature checks take 51% of the CPU time, the forwarding goroutine 10% (under 2 µs a message) and
  the embedded server 7%. The added latency is 0.3 to 0.4 ms at p50 with 10,000 messages a second. At 100,000 the Go subscriber's own p99 varied from 13 to 374 ms with the host's load,
  and the best run added 11 ms. No machine was quiet enough to separate the gateway's share of that from the scheduler's.
- **A wrong guess.** The first runs added 65 to 90 ms, and the single forwarding goroutine was the suspect. The test cluster limited each process to two cores, which the signature checks filled.
- **Reusing the outgoing message** removes what was 27% of the allocated bytes. Its gain in CPU time, 3% of the whole benchmark, lies within the noise.

- **On a quiet host,** three alternating runs at 100,000 messages a second: with its own watch the gateway added 3.0; 13.0; 8.0 ms at p99 and took 257 MiB, and on the library's
  [watchlist](watchlists.md) 1.7; 2.2; 1.6 ms and 233 MiB. The first 99,600 messages a second were the offered rate with the last wait included, and no limit.
- **Slow GETs** took the gateway to 9.6; 10.3; 9.9 GB, at 4 MiB for each subscription. A shared buffer and a limit of subscriptions, which halves those served in that test, give 1.5; 1.4; 1.1 GB.
- **What remains,** in a profile: signature checks 35%, socket reads 12%, the forwarding goroutine 11%, the embedded server 10%, garbage collection 8%. Of the 530 bytes that forwarding
  allocates for a message, nine tenths are in the NATS client and server. Checking signatures in batches across streams is the next gain.

## The added delay

The gateway added 1.4 to 2.6 ms at p99, against a target of 2. The guess was the garbage collector, which ran every second. These are runs of 8 or 10 s on idle hosts, after publishers began to
[hold their writes](latency-budget.md):

| Variant | Added at p50, ms | Added at p99, ms |
|---|---|---|
| As it was, on 16 cores | 1.2; 1.9; 1.3 | 1.3; 1.9; 1.3 |
| A send buffer toward the embedded server | 1.1; 1.7; 1.2 | 1.2; 2.1; 1.7 |
| That, without garbage collection, on 32 cores | 1.4; 1.3; 1.3 | 1.3; 2.2; 1.7 |
| As it was, on another host's 32 cores; 8 runs | 1.2 to 1.5 | 1.8 to 2.4; 3 under 2 |
| **The buffer, and holds that end after 24 KiB,** alternating with those | 1.0 to 1.1 | 1.3 to 1.8 |

So the collector is not the cause. The messages of a clump pass one by one through the gateway's formatting and the server's routing, at 2 to 3 µs each, and then the client's parsing of the headers. The
hottest stream's hold had 400 messages, and a stall of any process makes a clump too. On a `net.Pipe` the first two steps could not even overlap. The buffer alone gained 0.1 ms at p50 and nothing clear at p99; the limit was not run alone.

The prototype ended a hold with the first batch that opened beyond 24 KiB, so at about 33 KiB on that stream (computed). The final code ends it in the round after 32 KiB, which saves a signature, and on an idle host at 77964582 added 1.56; 1.64; 1.69 ms at p99, at 104,800 messages a second in 212 to 218 MiB.

## Known costs

- Replay is pipelined, and at first relied on JetStream's message IDs to drop repeats. When JetStream refused one message and stored the next, the repeated one
  was stored out of order, and repeats after 2 minutes were stored twice. Now each message names its predecessor in the JetStream stream, and a session skips what
  is stored, for two lookups for each stream. A chain of expected sequence numbers would not do: a late message of the previous session shifts it by one. The cost
  is that a message which JetStream always refuses stops the replay of every stream.
- Each GET has its own subscriptions, of about 300 kB each while it is slow.
- A stream whose first message came while the gateway was down, or a URL that is added later, starts with all that relays retain.

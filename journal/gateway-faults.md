# The gateway under faults

## Problem

Testers showed 33 bugs in the [gateway](gateway.md), most with `/readyz` at 200. Its history check had followed only confirmed messages, under kills. The bugs have five
causes, and each now has one rule. Their files in [bugs/fixed](bugs/fixed) have the details.

| Cause | Rule | Check |
|---|---|---|
| Input was discarded that could be published | A source's message is terminated only if it is invalid or its stream is absent. Every other loss is reported. | `checkInputs`: each input is delivered, reported, or still in its source. For a durable source a report does not count. |
| The output's position was not the sink's | A session resumes from the last checkpoint that the server has acknowledged, and still has. | `TestOutputHistory`: the replay is complete after a loss of its tail or its disk, and only lost messages are repeated. |
| Shared resources had no shares | Whoever exceeds a share is refused or disconnected. Nothing is dropped, and nobody else waits. | A paused client gets a prefix, and then loses its connection. |
| Sessions retried for ever while ready | Each session creates what is missing, and changes only its own fields. Its failure clears readiness until a round trip succeeds. | Each fault's test requires progress, the reason at `/readyz`, or the exit code. |
| An event ID did not determine a position | The first event has an ID, with the absolute `since`. | Reconnections with a later `since`, and without an event. |

## Options

A healthy NATS client's worst delay beside a slow one, on nats-server with the gateway's limits, for 15 s, in a prototype that evicted at 16 MiB:

| Other client | `NoFastProducerStall`, which drops | Without it | Without it, and with eviction |
|---|---|---|---|
| Paused, under 8 MB/s | 9 ms | 4.4 s | 11 ms |
| Reads 14 of 20 MB/s; three runs | 10 to 14 ms | 4.9 to 5.3 s, and never disconnected | 9 to 11 ms |

The gateway evicts at the documented 32 MiB instead, and doubles the server's own limit. The options below were reasoned, and not built.

| Question | Chosen | Rejected |
|---|---|---|
| Detecting a lost replay tail | JetStream's sequence number of each stream's last event | One number for all streams rewinds idle ones to their oldest message. Older generations of the cursors need the same first cursors, and refetch minutes. |
| Order in a replicated replay | One message in flight, with its expected sequence number | A chain of IDs ends the stream at a mismatch. Pipelined numbers let a late message of the previous session take one place, and the next succeed. |
| Confirming input without a reply subject | One wait for each stream, every 250 ms | A wait for each message ends each hold of the publisher, and keeps the message in its queue. |
| Last values | A subscription for each request up to a burst, then a shared live table | A table alone answers a little earlier than a message that was just confirmed, also under light use. Sharing only simultaneous requests allows one sequential request in 2 s. |

## What remains

- **[Slow GETs still take about 1 GB](bugs/slow-gets-take-a-gigabyte.md)** in `BenchmarkSlowHTTPClients` (977 MiB, from 260 idle). A heap profile at the peak has 277 MB of queued frames, 208 MB in growing `bytes.Buffer`s, presumably
  those of TLS, and 82 MB in other growing slices, over 4,096 subscriptions. All fill within one batch of the client's stall, so an earlier disconnection would shorten the peak and not lower it. Only subscriptions that GETs share would.
- A client can still name an output subject as the [reply subject of a source's input](bugs/source-acknowledgement-reaches-output.md).
- A durable source's gateway still exits when a stream is taken over or can no longer confirm. Its consumer could not advance, and a restart resumes without a loss.

## Cost

77964582 and this code ran alternately on 32 cores that other work overloaded, so the spread exceeds any difference. Each cell has messages a second.

| Workload | Load average | 77964582 | This code |
|---|---|---|---|
| `BenchmarkWatchlist -rate 105000` | 83 to 121 | 103,927; 103,702; 103,455, in 222 to 227 MiB | 99,395; 103,699; 103,486, in 229 to 239 MiB |
| The same, before the last four fixes | 140 to 297 | 68,434; 95,878; 91,241 | 90,219; 97,387; 103,906 |
| With `-rate 30000 -streams 500 -nats-input`; two runs | 86 to 188 | 29,871; 29,938 | 29,935; 29,937 |
| With `-rate 105000 -nats-input`; one run | 116 to 125 | 103,803 | 103,528 |
| A source's backlog of 300,000 messages of 150 bytes for one stream, with the start | 85 to 119 | 72,762; 66,838; 65,158 | 66,278; 48,998; 73,738 |

The rate includes the wait for the last message. With `-rate 105000 -nats-input` neither version delivered every message at a load average above 160. The added latency, and the rate of a
replicated replay, were not measured.

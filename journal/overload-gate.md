# Work starts only as fast as it finishes

## Problem

On 96 machines, ten issuers connected 74% of two million subscriptions, and one was killed at 16 GB. On one machine a burst of 25 s of work
completed at 36% to 43% of the issuer's peak rate with separate clients, and at 4% to 5% with shared ones. Nothing bounded the work in progress. Once the run queue
was longer than a client's 5 s timeout, every signature was for a caller that had left, and each caller then asked every other issuer. Relays and
ledger nodes had the same gap before their TLS handshakes.

## Design

`platform/overload` has one gate for a process, with a queue for each class of caller. A handshake waits after its ClientHello, and a request before its body is read.

- **Rounds, not slots.** The gate admits 16 callers, and then waits for a pipe, which the runtime polls in line with the sockets. So the next round starts when the earlier work has run.
- **Waiting, not refusing.** A queued Go client gets a three-byte notice before the ServerHello, and extends its timeout. Only a caller past the queue gets a retry delay, from a
  schedule at the measured rate, which starts when half of the queue has left. At 1.5 times that rate and after 1 s, each caller of a storm was refused 1.7 times; now once. A caller that cannot read notices waits for 2 s at most.
- **Turns, not priorities.** The queues alternate. Those of requests and renewals get a turn for each source, so begun work ends first, and one source's flood gets half of the turns at most.
- **Clients** obey a delay for the whole sponsor, send one request at a time to an issuer that is not answering, and have a budget for those.

## Options

| Option | Why not |
|---|---|
| A semaphore around the handshake | It must cover a round trip: 500 slots a core at 200 ms, which is 7 s of queue on a starved host. A slow client holds a slot. |
| `runtime.Gosched` between rounds | (Read.) The run queue is never empty, so only the monitor thread polls sockets: 128 events in 10 ms, below what one core's joins need. |
| Refuse at once with a delay | (Estimated.) A refused connection costs a tenth of a join, so one refusal each already misses 90% of the peak rate. |
| A longer timeout at the client | 90 s passed the tests, and delays every failover by as much. |
| Mark a renewal by its server name | Anyone can. The pass is a MAC that only a grant supplies, equal for all grants that expire in one hour. |

## Wrong guesses

- That queueing is free. It costs about a quarter of a join, so a burst of 25 s of work that arrives at once delays the notices themselves past 5 s. Clients then
  reconnected at that interval, and kept it so: 18,768 dials for 4,375 joins. A handshake that follows a silent one now has 10 s more.
- That a renewal's own queue protects it. The kernel's accept queue comes first. With four threads on a sixth of a core, the one accepting goroutine got too little time to
  empty it, and 60 of 60 subscriptions with 40 s tokens were silent for up to 26 s. A round now waits for that queue, for at most seven times its own duration: 0 of 60.
- That turns would protect requests on open connections. With 16 requests on each, handshakes ran ahead of them, and shared clients reached only 27% to 45%. One request for a whole watchlist removed that.

## A crowd that saturates the link

All of the above was measured on loopback, where the processor is the only limit. On real machines, 200,000 separate devices joined one issuer host of 4 cores,
whose link carried about 60,000 packets a second each way and queued several seconds of them. Each row is one run.

| Clients and gate | Arrival | Result |
|---|---|---|
| As above | At once | Under 0.2% joined in 80 s. 25,000 SYN cookies and 18,000 resets a second: nearly every answer reached a socket that had timed out. |
| With the backoff below, at twice its length | At once | The link cleared after 135 s. Then 8,600 connections a second gave 200 joins, because every refusal said 1 s. |
| With the backoff and the schedule below | Within 60 s | 1,150 joins a second throughout, until renewals took the issuer at 78% ([where-the-time-goes](where-the-time-goes.md)). |
| The same, with timeouts that grow | At once | 15% in 50 s. Then 116,000 clients that had all been told 60 s returned together, and none joined for 70 s. |

**The schedule** had three faults, each of which shortened the delay. Its rate counted the admissions of all queues, and a join has two. It left out the pauses for the
accept queue. And each address that had filled its share of the queue got a schedule of its own at the full rate. The rate is now each queue's own, by the clock, and an address has
its share of it. Delays beyond the longest are random.

**The backoff.** A server cannot ask for a delay over a link that drops the request, so the client must slow down unasked. The test was 5,000 devices at once through `tc` (`htb`) at 750 packets a second
each way, which needs about 80 s. The table has the time until all had joined, one run each.

| Delay after a timeout | Queue of 0.2 s | Queue of 10 s |
|---|---|---|
| 5 s at most, as before | 112 s | 20 joined, and no more in 300 s |
| Random, up to the time since the first timeout (chosen) | 153 s | 97% at 300 s |
| Up to twice that | 187 s | 275 s |
| Up to that time, and the timeout grows with it | 150 s | 94% at 300 s |
| Up to twice that, and the timeout grows | 190 s | 267 s |

It has a price: a mild overload ends later, and a join follows a silent outage by up to that outage's length, where it took 10 s. The simulator's deadline for a join
follows. A constant bound fails for some crowd, and no signal separates the two cases: 95% of the failed attempts never got a SYN-ACK.

The review found that the first version also delayed the first attempt at each further issuer: with nine silent ones and one that runs, a join took 285 s in place of 45.

Wrong guess: that longer timeouts would rescue the attempts in a deep queue. A join needs three round trips of 20 s there, and the server's timeouts end it first.

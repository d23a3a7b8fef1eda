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
  schedule at twice the measured rate. A caller that cannot read notices waits for 2 s at most.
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

# A publisher dials stream by stream

## Problem

At full scale a restarted publisher of 220 streams [omitted up to 3 s of messages](full-scale.md#what-the-full-run-found) beyond the 5 s that the simulator allows. It logged that the
ledger had not registered its runs. At the set-up of a tenth, 6 of 20 publishers logged the same, and 20 streams started provisionally.

**Wrong guesses:** a ledger that the returning relays keep busy, and too many round trips to it. That set-up's ledger hosts were 45 to 90% idle in those seconds. The workers were saturated, and
gave each publisher 0.1 to 0.2 cores. And a slow registration cannot lose a message: the simulator's publisher sends late ones, and skips only the seconds before `Open` returns.

## Cause

With 900 relays on one machine, `Open` took 1.4 to 2.4 s to apply 220 routes, which is 40 to 140 ms of work. Each route started a goroutine for each new relay, and `Open` then queued
behind their handshakes, under the mutex that every `Publish` needs. A link costs the publisher about 1.5 ms, of which the handshake is half; 220 streams have 780 links among 900 relays, and
about 1,200 among 6,000. 100 relays could not show that.

## Options

Two publishers of 220 streams were restarted every 18 s among 900 relays, on five saturated cores, with 70 ms between sites. To model the cluster's share, a patched build gave them one thread and 4 ms more
CPU time for each link. The first three options alternated within one run. Ranges are over the starts, in seconds from the call of `Open`.

| Option | Starts | `Open` returns | First stream runs | Last | Dials that failed after 1 s | Provisional runs | Slowest exchange with the ledger |
|---|---|---|---|---|---|---|---|
| Before | 8 | 4.4 to 11.5 | 6.5 to 11.8 | 10.2 to 14.8 | 399 to 693 | 0 to 104 | 3.1 to 5.2 |
| Start all dials after the last route | 6 | 0.3 to 0.7 | 5.8 to 10.8 | 11.3 to 13.8 | 751 to 913 | 0 to 212 | 5.0 to 6.8 |
| And yield the processor before each dial | 8 | 0.3 to 0.7 | 2.2 to 3.8 | 9.2 to 13.7 | 0 to 10 | 0 | 1.2 to 2.0 |
| **Apply one route at a time, and yield after one that dials** | 8 | 0.2 to 0.4 | 2.4 to 4.4 | 8.7 to 14.7 | 0 to 13 | 0 | 0.9 to 2.8 |

- The second option alone would have satisfied the simulator, and made the product worse: the starved `Open` had paced the dials.
- The third lets a stream hear one relay early, over a link that it shares. It then waits only 1 s for the others, which are still queued, and after a crash a start with a minority drops the retained values.
  It also needs one turn of the scheduler for each link, which is slow in a busy application.
- A limit on the handshakes in progress, as [subscribers have](subscriber-overload.md), was not built. Its 64 slots would allow 450 links a second at 70 ms and 130 at 250 ms, whatever the processors can do, and silent relays would hold slots.

In the run with the chosen option all 1,875 owed messages arrived; the run with the first three missed 554 of 5,245.

## Limits

The last stream starts no sooner than before, because the handshakes' CPU time is the same. A process whose other goroutines keep every processor busy dials one stream's relays for each turn of its scheduler.
Redials are not paced.

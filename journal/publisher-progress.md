# A publisher times silence, and sizes its requests

## Problem

A publisher of thousands of streams had three fixed timeouts that measured duration. On a full link each expired although the peer was answering, and the repetition added to the queue that had caused it.

| Timeout | On a full link | Bug |
|---|---|---|
| 5 s for each request of up to 1,000 run logs | All were cancelled and repeated at the same size | [Leases](bugs/fixed/lease-renewal-never-completes.md), [gaps](bugs/fixed/restart-on-slow-link-gives-gaps.md) |
| 250 ms for an `Attach`, and 5 s for an `Ack` | Repeated behind the original | [Gaps](bugs/fixed/restart-on-slow-link-gives-gaps.md) |
| 5 s for a stream's confirmation | Waiting for a turn counted as a stalled majority | [Failed confirmations](bugs/fixed/slow-majority-fails-many-streams.md) |

## Choice

- **The ledger.** Each pass over the due streams starts with batches of 32, and sizes the next for 1 s at the rate of the last, at most doubling. If 32 take over 0.5 s, [which may be latency](bugs/fixed/distant-ledger-delays-many-streams.md), the target is twice that time, up to 2.5 s. One timer for the pass, which every answer resets, replaces the timeouts of the submission and of the read.
- **A relay.** A request without an answer is not repeated while its connection carries any stream's `Ack`, and an `Attach` not at all. A relay that follows the run without a gap is slow, not stalled, while such `Ack`s arrive.

## Measurements

`limits/restart-on-slow-link-gives-gaps`: 3,000 streams behind 10 Mbit/s, in three alternating runs. The load average was 96 to 316 on 32 cores, so the bytes are more exact than the times.

| Version | Provisional runs | Confirmed after, s | From relays, MB | From the ledger, MB |
|---|---|---|---|---|
| Before | 3,000; 2,000; 3,000 | 19.0; 17.9; 19.6 | 12.7; 13.2; 12.3 | 11.6; 8.8; 9.9 |
| Only the rule for relays | 0 | 14.2; 14.6; 13.2 | 8.2; 8.0; 7.6 | 6.3; 6.2; 6.3 |
| Only the rule for the ledger | 0 | 17.3; 18.5; 17.2 | 13.2; 13.8; 13.1 | 5.2; 5.2; 5.5 |
| Both | 0 | 11.8; 11.7; 12.8 | 7.0; 6.6; 7.2 | 5.2; 5.1; 5.2 |

Without a limit the restart receives 10 MB, which takes 8 s at that rate.

| Script | Before, two runs | After, three runs |
|---|---|---|
| `lease-renewal-never-completes`: confirmed of 20 | 0; 0, at 5.2 and 5.1 Mbit/s | 20 each, at 1.4 to 1.5 Mbit/s |
| `slow-majority-fails-many-streams`: failed of 10,000 | 0; 2,687 | 0 each |

The second script thus passed once without the fix, on the loaded machine. The core's test of rare turns fails without it every time.

## Options

These were reasoned, not built.

| Option | Why not |
|---|---|
| Keep the batch size between passes, as a first prototype did | A size from fast reads also applied to submissions on a slower uplink, and to the first renewal after the link had slowed. Each then cost a false outage. |
| Report an outage only when a smallest batch fails | An outage then takes two timeouts, which is all that `Close` waits. |
| Only the timer, without sizing | The client leaves a node after 3 s, and drops the partial response. |
| Count the 1 s that a start waits for further relays from their last `Ack` | One relay that answers only other streams could then hold a start for ever. |
| Number the writes, to know exactly which request a relay has passed | An `Ack` names no write, so it needs a `Ping` after each. |

A link whose rate falls to a fifth within one pass, or to half at the longest target, can still cause one false outage.

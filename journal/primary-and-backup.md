# A subscriber keeps its primary and adds a backup

## Problem
Version 1 opened a connection for each gap and held the live stream until it was filled, inside `Next`. Ten subscribers of
2,000 messages/s, 70 ms from honest relays that lost 0.5%, fell behind for good. A subscriber also left a relay that failed
it, so a dropper could shed its whole audience and keep its pay. Repair, failover, standby, bans and the return to the
primary were five mechanisms, and the trials and the browser each had a copy.

## Design
`internal/subscribercore` has no procedure for any of these. Events update state, and after each one the core derives the
links, modes and requests that the state calls for. A `Link` classifies one connection, and auditors run the same type.

| Question | Options | Choice |
|---|---|---|
| What does a backup carry for a primary that drops 10% of a fast stream? | Repairs: p99 129 to 135 ms, no duplicates. The live feed: 40 to 44 ms, 91% duplicates. | Repairs. `LiveBackup` selects the other; it also costs 100% duplicates without any fault, so it is off by default. |
| And on a slow stream? | Repairs wait for the next frame to reveal the omission, up to T/20. | The live feed, for 20 batches after each loss. |
| How is a silent primary told from a pause of the publisher? | A ping: the relay can lie. Dial a backup after every burst: a dial for each subscriber and burst. Wait for the heartbeat: 30 s. None was built. | The publisher signs one heartbeat 250 ms after a burst. The longest stall was 1.25 s. |
| When is a range a gap? | After one failed pass: an outage of the subscriber becomes a gap. When every relay has denied it: one dead relay blocks the stream. | Each relay has denied it, or has failed twice with a frame from another relay in between. |
| Whose clock judges lateness? | The wall clock: one step accuses every relay. The smallest transit time seen: blind to a relay that is always late. | The issuer's time on the monotonic clock. Lateness only adds a backup; [loss](loss-attribution.md) needs the backup's copy. |

## Result
The simulator with that workload (12 of 24 relays, 150 s, 3,000,340 messages owed). Three pairs of runs, the two versions side by side
on a busy machine, before the changes of [recovery-congestion.md](recovery-congestion.md):

| | Received | p99 |
|---|---|---|
| Version 1 | 1,550,715; 925,455; 1,261,712 | 90; 111; 61 s |
| Version 2 | all, three times | 135; 140; 138 ms |

[The benchmarks](../docs/benchmarks.md#delivery-through-failing-relays) have the figures at 5,000 messages/s. Three of their four runs
also precede those changes. Relays that all lose 1% give a worse p99 than a primary that drops 10%. They lose repairs too, and
subscriptions dialed 2.6 to 3.0 relays there against 2; each dial stalls a 20 s run for about 1% of its length.

# A judge that a dropper cannot satisfy by shedding its audience

## Problem
The first simulator measured a dropper on the subscribers that were still connected to it, excused a dropper whose
measured loss was low, and took most of the audit traffic from the daemons' own meter. It divided a short run's audit
messages by the deliveries of three epochs that never happened.

I ran 07b094b with three added strategies and a flood (50 relays, 40 s epochs, one run each):

| relay | loss that the old judge printed | frames sent, of its assigned load | ejected in 7 epochs | pay kept |
|---|---|---|---|---|
| Sends each subscriber one bad frame (2) | 97.5%, 99.3% | 1.0%, 0.8% | no | 100% |
| Closes each subscription after 3 s (2) | 4.8%, 4.0% | 14.4%, 13.4% | no | 100% |
| Serves only addresses that audit it (2) | 100% | 2.6%, 3.7% | no | 100% |
| Random 10%, the control | 9.7% | | after 22 s | 0% |

With connection limits of 600, one cartel relay's audit tickets got both of its honest targets ejected, at 62 and 65 s.
That run reported 0.2% of audit messages, because the meter never saw the flood.

## Where adversaries attach
| option | outcome |
|---|---|
| Hooks in the relay | What we had. Drop, delay and concealment code linked into the product. |
| A proxy that terminates TLS | Not built: a subscriber's proof is bound to the TLS session, so a proxy cannot pass it on. |
| A wrapper of the relay's listener, which yields plaintext connections | Chosen. The product has the same interface. |

A wrapped connection leaves the relay's event loop. So that runs still exercise that loop, an ordinary honest relay has
only a quarter of its primary connections wrapped. Scenarios that select droppers by load wrap all, because subscribers
connect before the selection. I did not measure the wrapper's cost alone.

## Assigned loss
| option | outcome |
|---|---|
| Count at the relay's sockets | Blind to a subscriber that it refused or drove away. Kept as `measured_drop_fraction`. |
| An equal share of each stream's audience | Independent of the product, but the true share was 0.78 to 1.38 of it for 22 relays with about 100 subscriptions each. Kept only to catch `phantom_audience` steering subscribers away. |
| Subscribers count what they receive by primary; the relay's wrapper counts what it wrote in time | Chosen. Before the first drop, the two counts of a 3 s bucket were equal or within 2% for the demo's four droppers. |

Two wrong guesses. Subscribers name an ejected relay as their primary for some seconds more, which showed 17% for a 10%
dropper; the bucket of the ejection is now left out, and the same table measures 9.7% to 10.8%. And when subscribers
collapsed (below), a dropper wrote more than they received, which showed 0%; a surplus now offsets no other bucket.

## Checks that changed after a failure
| check | failure | change |
|---|---|---|
| A relay that serves only auditors keeps at most 20% of its pay | The demo's kept 41%. 40% of the demo's pay is for streams with four subscribers that are idle most of the time, and 8% of subscribers sign nothing. The 20% is a median at full scale, and no promise for one relay. | The runner now prices each assigned message for the subscribers that are billed and sign, and requires 85% of that sum, less the deductible, to be withheld. It applies at any billed share. |
| Deductions never exceed an epoch's pay | It fired on correct runs: a deduction can precede its settlement among one entry's events. | It checks the sum after the run. |

## What the first runs found
| run | finding | outcome |
|---|---|---|
| `reference` | After a 25 s partition, subscribers opened live feeds with the whole backlog at every relay. Deliveries fell from 80,000/s to under 26,000/s for the rest of the run, and 7.2 of 18.5 million owed messages were missed. | Fixed in the subscriber: at most two backups, one of them live. |
| `reference` | Audit messages reached 3.4%. Samples opened on a relay with an empty log received the publisher's whole resend, up to 79,000 messages in 4.5 s. | The relay now omits it from such a feed; the largest bucket of a small reproduction fell from 2,979 to 257. The reference still had a spike of 49,000 on an overloaded machine, which I did not explain. |
| `ledger-outage` | Honest relays kept as little as 84%: a publisher that was killed during the outage lost its evidence of their service. | The publisher now saves it. |
| `droppers` | A tenth of one relay's subscriber keys carried 1.1% of its messages. | Such a dropper now adds keys until it reaches its loss. |
| `cartel-flood` | The targets failed 0.6% and 1.1% in two runs and stayed, but audit messages reached 11% and 26% of deliveries (0.75% without the flood's). 25 colluding peers took audit tickets and stayed subscribed. | [Tickets now have a batch limit](limited-tickets.md). |
| `cartel-chasing` | Two honest relays with under 1% loss kept 92.7% of their pay, through 2 to 5 real receipts an epoch. | The allowance counts deliveries and receipts count pay; quiet streams have little of the first and much of the second. |
| `unavailable-relays` | One of ten droppers met its outcome. Records of path faults waited up to 1.2 epochs for a jury, and lateness gave no record. | See the [later runs](single-machine-runs.md#runs-of-version-2). |

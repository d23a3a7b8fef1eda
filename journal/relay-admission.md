# What one credential can cost a relay

## Problem

At 07b094b one cartel relay filled an honest relay's connection slots with audit tickets, and the honest relay was
ejected. Slots were one instance of a kind: a resource that goes to whoever asks first.

| Resource | Choice | Rejected, by reasoning |
|---|---|---|
| Connections | Displace by priority, then from the sponsor and stream with the most connections for their pay | Equal shares: a flood on a cheap stream would take half the slots of a well-paid one. |
| Handshakes | Always accept, drop the oldest, and spare recently authorized sources up to a share | Version 1's minimum age of 3 s on 512 slots: about 170 idle connections a second fill the kernel's accept queue, where nobody can be spared. |
| Links with a self-made certificate | Answer and close | A pool of such links, which anyone can fill |
| Repairs and backlogs | Each connection earns what a live feed would cost; the excess shares one rate in turns | A limit for each ticket alone, because tickets can be free. One shared queue alone, because an honest repair would wait behind a flood. |
| Control frames | 2 a second and 1 for each batch | Version 1's 50 a second, which is 800,000 a second on a full relay |
| Loss reports | Verify on the sender's credit, then queue | Version 1's shared rate before verification, which invalid reports could use up |
| Raw input | A quota that only complete frames refund | Counting TLS records, which misses WebSocket pings and the handshake |

I first missed the last row. TLS key updates and one-byte records never reach a limit on frames.

## Measurement

One run on a busy machine, with the benchmark's covert subscriptions raised from 30 to a nominal 2,000 a second, against a
relay on one core with 5,000 subscribers. Every delivery arrived. The p99 was 9, 18 and 80 ms at 4,400, 30,000 and 60,000
deliveries/s.

## Overload

Sponsors do not see one another's tickets, so together they can exceed a relay's capacity. The relay used to refuse the newest
subscription, and a sample is always the newest. For a [limited ticket](limited-tickets.md) it now removes the oldest of the most
loaded stream. A higher priority for those tickets would have let one sponsor's idle ones displace another's subscribers.

Capacity counts connections, and a relay full of subscribers of one fast stream exceeded its link. The relay now measures each
stream's bytes, and closes subscriptions above its configured bandwidth, in the same order and sparing limited tickets. Issuers cannot do
that: they know no message sizes, and rates rise after admission. Detecting the overload from blocked sockets would need no setting,
but slow readers could fake it. A relay cannot tell billed accounts from free ones, so either may be closed.

# Failover on an overloaded host

## Problem
The first run on real machines (26 VMs, 40,000 subscribers, 25,500 deliveries/s, `full-20.toml` as of bf87ea0) kept
the one-core workers at 98% CPU. A VM there carries about 3,500 packets/s each way, at about 250 µs of the
whole host's CPU for each pair, tunnel, kernel and application together. One worker's deliveries fell from 1,300/s to 229/s and then to 0/s for whole 10 s intervals, while
its relays were healthy. On loopback nothing of the kind had appeared.

The subscriber left a relay after 1 s without a pong, and gave each new connection 1.5 s. On a saturated host both
timers fired for hundreds of subscriptions at once. Each closed a working link and began a handshake of about 12
packets, which delayed the remaining pongs, and handshakes that timed out were started again.

## Options
| option | result |
|---|---|
| Longer fixed timeouts | Not built: it gives up the 3 s stall after a freeze, and any fixed value fails under enough load. |
| Timeouts from measured pong times | Not built: at the onset of an overload the link is closed before the late pong can be measured. |
| Open the new link first, and keep reading the old one | Chosen. A slow link wins the race against a three-round-trip handshake on the same slow host, and any frame cancels the attempt. |
| At most 32 handshakes for each client; hedge to the next relay after the client's smoothed handshake time | Chosen. It bounds the wasted work, and a second frozen relay costs 0.4 s in place of 1.5 s. |

## Result
The same scenario on the same VMs, one run each. The two chosen changes went in together, with wider TCP keepalives
and unrelated audit changes, so their separate gains are unknown.

| | bf87ea0 | 92fb808 |
|---|---|---|
| delivery ratio at the base rate | 0.9733 | 0.9817 |
| at twice the rate | 0.8652 | 0.9577 |
| at five times the rate | 0.6111 | 0.9186 |
| logged unrepaired gaps, slow readers included | 1,005 | 81 |
| delivery p99 at the base rate | 54 s | 58 s |

After the change 18 of the 19 workers kept up with the base rate. The slowest VM could not carry it at all, and its
subscribers set the p99. No failover rule helps a host that lacks the CPU for its own deliveries.

## Also found on real machines
- Go's default TCP keepalive of 15 s was on for every subscriber socket, beside a 30 s heartbeat. It is now 2 minutes.
- Relays kept 60 s of history. A 50 s partition and the retransmission backoff after it outlasted that, and 3,792 of
  28.9 million deliveries were skipped with a `GapError`. The guess that a repair only ever reaches back seconds was
  wrong; retention is now two epochs and at least five minutes, within the same byte limits.

## Goodput past the ceiling
The 903-machine run delivered 910,000/s at ten times its load and 372,000/s at fifty. The guess was that failovers, repairs
and reports fed the overload.

**A shortage of CPU alone did not reproduce it.** With 14 relays, publishers and subscribers on one core, two workloads
delivered more at each step, a third fell once and recovered, and all dialed at most 112 times a second. The real hosts lacked
packets, so `scenarios/overload.toml` runs on two cores in a network namespace, with a charge of 1,500 bytes for each packet:

```sh
unshare -n sh -c 'ip link set lo up; taskset -c 0,1 streamjury-sim run scenarios/overload.toml --out out --log-level debug &
  sleep 10; tc qdisc add dev lo root tbf rate 140mbit burst 200k limit 500k overhead 1500; wait'
```

The limit starts when the runner announces the traffic, about 10 s in. The logs then named three causes.

| cause | change |
|---|---|
| Most failovers were for lateness. A subscription closed its working link, lost what was in flight, and waited behind thousands of others to dial. Its reports and their copies started audits. | It dials first, and moves only if the dial was prompt. A client runs four such dials at once, so their rate falls as dials slow down. |
| A publisher's `Ping` waited behind its messages. The timeout closed the link, and the stalled streams' subscribers all compared relays. | The relay sends `Pong` unasked while frames arrive. |
| Most packets carried one message, even with seconds of queueing. | The relay enables Nagle's algorithm on a connection whose round-trip time is 250 ms above its minimum. |

Deliveries/s at 10 and 50 times the base load, on a shared machine, with the changes added one after another. One run each:

| limit | before (41a8077) | lateness and report rules | and `Pong` | and Nagle | Nagle checked every 4 writes, not 16 |
|---|---|---|---|---|---|
| 140 Mbit/s, 500 KB queue | 7,394; 4,370 | 8,526; 11,497 | 8,531; 10,471 | 8,372; 12,849 | 7,607; 10,165 |
| 140 Mbit/s, 4 MB queue | 9,089; 12,610 | 8,332; 9,435 | 8,008; 8,009 | 12,941; 11,413 | 12,129; 10,521 |
| 80 Mbit/s, 2 MB queue | 4,397; 6,545 | 4,927; 5,787 | 5,046; 4,966 | 6,589; 5,277 | 6,114; 5,074 |

The `Pong` gained no goodput. It cut the moves to a relay that was further ahead from 84, 89 and 350 to 2, 1 and 21.

Three runs before and three with all changes. The first run before is the one above.

| limit | | 3 times | 10 times | 50 times | failovers | loss reports |
|---|---|---|---|---|---|---|
| 140 Mbit/s, 500 KB | before | 6,235 to 6,263 | 7,394; 7,562; 7,746 | 4,370; 6,235; 14,644 | 2,259 to 4,177 | 146 to 445 |
| | after | 6,278 to 6,292 | 8,161; 7,502; 7,454 | 12,109; 7,999; 7,828 | 428 to 783 | 57 to 76 |
| 140 Mbit/s, 4 MB | before | 6,207 to 6,269 | 9,089; 9,245; 8,806 | 12,610; 12,768; 13,301 | 5,996 to 7,078 | 274 to 336 |
| | after | 6,240 to 6,325 | 12,182; 12,408; 12,222 | 10,764; 10,065; 9,205 | 81 to 138 | 247 to 279 |
| 80 Mbit/s, 2 MB | before | 3,437 to 4,250 | 4,397; 4,710; 3,970 | 6,545; 6,886; 7,732 | 6,859 to 7,103 | 503 to 852 |
| | after | 5,144 to 5,510 | 5,997; 6,060; 5,872 | 5,326; 5,673; 5,023 | 5 to 29 | 53 to 63 |

- With the short queue, goodput fell by 41% and 18% in two of the three runs before, and in none after.
- **With the long queues it is not level.** It is a third higher at ten times the load, then falls by 6% to 25%, to less than
  before. The old failovers probably shed load by accident: a subscription that waited to dial used no packets, and then got its backlog in large ones.
- In one further run with the 4 MB queue, `ss -ti` showed the publishers' links carrying a steady 1 MB/s while their
  round-trip time grew from 0.7 s to 1.2 s and 83 MB waited in their sockets. The relays then have little to deliver.
  Nothing gives those 28 links priority over 5,800 subscriptions.
- On one core without a packet limit, one run each, goodput at the highest load (200 times) changed from 21,928, 42,966 and
  17,550 to 13,671, 33,686 and 18,791, and was 10% to 42% higher at 10 and 50 times.
- The real machines were not run again. There the subscribers' CPU use fell from 117 to 38 cores while that of relays and
  publishers rose, so traffic from publishers may have displaced deliveries. Only a limit on publishers would prevent that.

## Reports that are not about droppers
One allowance of 2 a second for each client covered outages, lateness and withheld messages, but not their copies. The
873 clients of the full run could spend 0.58% of its deliveries that way, and a restart could suppress the report about a
dropper. The bounds of that version came to 0.12% before copies.

`honest-restarts.toml` sent 8,651 loss reports at 440fd80 and 6,775 afterwards, in one run each. Both counts include the
reports about its 30 lossy relays, and with its 40 s epochs the allowance hardly binds. The full run's 1.0 million were not recorded by
cause. They include 206,475 from lying subscribers and those about 300 droppers, which these bounds leave alone.

## Cost on the message path
`bench-peers --only relay --relay-systems streamjury --relay-cases many --relay-step-time 2s` and
`bench-failover --rate 300000 --library-cores 16 --phase-time 3s`, on an idle machine, three alternating runs. The
comparison includes the [head proofs](head-proofs.md).

| | 440fd80 | 99ef76e |
|---|---|---|
| Relay, deliveries/s at p99 ≤ 10 ms | 128,125; 125,625; 144,925 | 131,475; 131,600; 128,525 |
| Libraries, µs a delivery, six measurements | 25.6 to 26.2 | 26.5 to 27.5 |

8e5e18a then removed a lock and a clock read from the subscriber's path. A second comparison gave 25.0 to 28.2 µs at 440fd80 and
26.8 to 28.0 µs at 8e5e18a, with means of 26.9 and 27.3.

## Version 2: longer batches under congestion
Goodput fell again in version 2. At 100 messages/s a stream's batches hold one message, however late they are. A stream now seals
every 100 ms while no relay has acknowledged a batch that is 750 ms old. One prompt relay prevents that, so no liar can cause it alone.

Deliveries/s at 10 / 50 times the base load. The runs before and after ran at the same time, on a shared machine.

| limit | before | after |
|---|---|---|
| 140 Mbit/s, 500 KB | 5,871 / 5,867; 5,661 / 6,589 | 5,980 / 7,132; 6,035 / 7,475 |
| 140 Mbit/s, 4 MB | 7,131 / 6,437; 6,508 / 5,636; 5,879 / 5,844 | 11,069 / 13,479; 9,771 / 11,158; 9,752 / 11,216 |
| 80 Mbit/s, 2 MB | 3,704 / 2,529; 3,938 / 3,222; 4,297 / 3,725 | 4,534 / 5,026; 3,924 / 4,194; 4,276 / 4,618 |
| All 23 processes on one core | 12,151 / 7,945; 12,901 / 8,421 | 13,281 / 9,808; 11,658 / 7,224 |

No publisher was slowed in any run: a stream blocks at 4 MiB unacknowledged, and these did not reach that in 20 s.

**On one core goodput still falls by 26% to 38%.** In a profile, relays spend 65% on receiving and verifying, and subscribers about a third on
deliveries and much of the rest on timers and dials. Three attempts changed nothing beyond the noise, in a shorter scenario whose unchanged runs gave
6,320, 9,301 and 9,922 at 50 times. None was kept.

| attempt | deliveries/s |
|---|---|
| Keep the long batches for 5 s after the delay ends | 4,804; 6,354 |
| The relay's loop runs a task for every four frames before it reads again | 6,594; 7,330; with the first, 6,404 |
| A client remembers verified frames for 60 s, not 3 | 7,700; 10,131; with the second, 8,876; 10,845 |

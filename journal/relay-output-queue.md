# The relay queues its own output

**Problem.** [A burst of 4 s congested a stream's relays for good](bugs/fixed/relay-links-stay-congested.md). Five relays on uplinks of 5 Mbit/s, with queues of 125 ms, serve 1,500 subscriptions.
In the collapse the links dropped 7,000 packets a second, and over half of their bytes were handshakes, abandoned frames and retransmissions.

**Limit.** A tripled feed for 4 s leaves a backlog that the spare capacity drains in 10 s at 64% load, and in 41 s at 85%.

## Finding the rate

`bandwidth_mbit` is unset by default, and its implied 1 Gbit/s protects no slower link while it would delay bursts on a faster one.

| Option | Verdict |
|---|---|
| Pace at `bandwidth_mbit` alone | The prototype: 13 s at 64%, but only with a true setting. Kept as an upper bound, for links that drop without a queue |
| Unsent bytes, `TCP_NOTSENT_LOWAT`, the delivery rate | Not built. Each of 300 connections sends one message in 2 s, which fits its initial window. No socket is ever behind, and each reports an application-limited rate |
| The smoothed round trip of each socket | Not built. At that message rate it takes 15 s to move |
| Retransmissions | Not built. A mobile or hostile subscriber causes them, and could slow the relay for all |
| A window of unacknowledged bytes over all sockets | Not built. It needs a system call for each write, and a second mechanism for the configured rate |
| The least delay of single writes, to publishers and to subscribers (chosen) | Every packet passes the uplink's queue, so one prompt path refutes it. An idle or prompt relay reads the kernel twice for an `Ack`, at most once in 16 KiB |

## The control loop

A fluid model (`uplink_test.go`) found four faults that the real runs, with a round trip of 0, did not show:

| Attempt | Failure |
|---|---|
| Give up after 1 s above 50 ms | A delay of 30 ms that the relay does not cause lowered the limit to its minimum for good. With a round trip of 150 ms it gave up on its own queue |
| Give up once the limit has fallen to an eighth | The release of a backlog overloads the link by more than that, so it gave up again and again |
| Pause after four samples above the target | With a round trip of 150 ms the loop's own overshoot caused a pause every 1.6 s, and 85% load never drained |
| A rise of 5% for each sample without a queue | The same, every 3 s. 3% and 2% both pass |
| Pause only for a steady queue that a fifth less output has not drained (chosen) | At 85% load the model drains in 42 to 49 s, for round trips up to 150 ms and queues from 70 ms to 1 s |

With 250 ms on every path, which was not used for tuning, the model misses the target at 50% load, and drops 2% at 64%.

A pause that the queue outlasts suspends the limit. That was wrong for a burst which the kernel had already accepted, and for a cut link, so the pause now lasts until the kernel
delivers no more than the relay writes.

## Results

Real processes at default settings, on a machine with a load average of 70 to 280 on 32 cores, so the times are upper bounds. A backlog has drained when it stays below one second of the feed.
Each figure is one run. Subscribers have no [budget](recovery-budget.md) unless it is named.

| Fault | Version | Drains in | Subscribers' dials | Longest delay |
|---|---|---|---|---|
| Burst at 64%; limit 10 s | Before | Never | 19,327 in 50 s | 51 s |
| | Whole chunks for each turn | 13 s | 1,211 | 9 s |
| | Final, with the subscribers' budget | 11 s | 808 | 9 s |
| Burst at 85%; limit 41 s | Whole chunks for each turn | Over 80 s | 2,860 | 37 s |
| | Turns of 10 ms | Over 80 s | 3,413 | 22 s |
| | That, with one turn in two for primaries | Never; the backlog doubled | | 37 s |
| | That, with `bandwidth_mbit`, 3 kB for a handshake, and no credit for late timers | Never; links 45% used | 23,513 | 54 s |
| | Handshakes as the kernel counts them, and 50 ms of credit (chosen) | 69 s; over 90 s with `bandwidth_mbit` | 3,362; 4,392 | 19 s; 18 s |
| | With the subscribers' budget | 63, 73 and 78 s | 2,467; 3,089 | 18 s; 22 s |
| | Final | 74 s; over 80 s | 2,558; 2,586 | 21 s; 20 s |
| | Final, with 31 turns in 32 for primaries. Not kept: within the noise, and a dead relay's subscribers would get 3% of a full link | 74 s; 51 s | 2,782; 2,589 | 21 s; 20 s |
| The burst at 64% within 0.2 s | | 23 s | 2,014 | 19 s |
| 1.5 times that burst within 0.03 s | With the longer pause | 22 s | 1,944 | 13 s |
| All relays cut off for 7 s, at 64% | With the longer pause | 31 s | 7,981 | 22 s |

The two rows that never drain ran at a load average of 170, which may explain them. At 85% the first 10 s waste about 2,500 messages on 1,400 dials and their duplicates, and the tail is one relay that drew more primaries than the mean. In one such run with epochs of 120 s,
all five relays had their full pay for the two settled epochs, and no case opened. No run had a gap or a maintenance. A relay whose link lost 10% of its packets entered maintenance after 40 to 50 s, with and without the queue.

| 500 streams, three alternating runs, with the subscribers' budget | 77964582 | Now |
|---|---|---|
| Deliveries for each CPU-second of the relays | 2,032; 2,340; 2,019 | 2,296; 2,210; 2,233 |
| Freeze, longest delay | 2.78; 2.75; 2.94 s | 2.79; 2.83; 2.82 s |
| Kill, longest delay | 0.13; 0.07; 0.19 s | 0.12; 0.17; 0.08 s |

That load has one subscriber for each stream. A wide fan-out was not timed; a write there gains a few additions, and an atomic one in 4 KiB.

## Peers

**Wrong guess.** Peers' feeds first never waited, because each serves many subscribers. But a publisher whose own link is slow for 25 s makes every relay follow a peer for an epoch, which nearly doubles their output.

| At 64% | Drains in | Links after 50 s |
|---|---|---|
| Peers never wait | Never | 100% |
| Peers share the backups' turn in eight | 19 s | 94%, with delays of 2 to 3 s |
| And a relay leaves a late peer while its publisher link is timely (chosen) | 42 s, before the longer pause, with 20,000 dropped packets | 89%, falling |
| The same in the final code, with the subscribers' budget | 19 s | 77% |
| And a relay whose own output waits follows no peer for lateness | 23 s | 89%, with 20 dials a second |

These single runs rank only the first row. The third is kept because a peer's feed would otherwise fall ever further behind for an epoch. The cost is that a relay which is cut off from the publisher gets
little from a peer whose uplink is full. False stalls needed no rule: relays dialed 2,506 times in 50 s of the collapse, and under 20 times with the queue.

## Repairs

The `replayQueue` stays: it bounds processor time, also where the uplink has no limit. A repair that has passed it waits for the output too. Before that, a reading showed that one client's repairs could run
the clock ahead without bound, and that bytes written during a pause delayed every feed at the pause's rate.

## The lowest limit

The first version [delayed relays that had room](bugs/fixed/output-limit-delays-timely-relay.md). Two rules answer that, and in the model each one alone passes only its own test.

- The limit, also in a pause, is at least 80% of the output before the congestion: the lower mean of the last two uncongested intervals of 4 s. The link carried that, so it drains the relay's own queue.
- A limit that was taken from a sample's output doubles with each sample within the target, until output at the limit has kept a queue.

Three relays on 20 Mbit/s with queues of 200 ms serve 300 subscriptions. Each cell is the 99th percentile of the delay in seconds, for each run, at a load average of 40 to 500.

| | 77964582 | Without the rules | With them |
|---|---|---|---|
| Snapshots of 0.2 s, every 1.7 s | 0.21; 0.41 | 1.52; 1.54; 1.44 | 0.37; 0.30; 0.31 |
| Snapshots of 0.3 s, every second | 0.35; 0.75 | 1.95; 0.51 | 0.56 |
| One CUBIC upload on each link | 0.64; 0.81 | 5.15; 5.06; 3.42 | 1.38; 0.73; 1.22 |
| Two BBR uploads on each link | 2.95; 0.19; 2.0 | 8.27 | 5.74; 3.29; 2.22; 1.09 |

The five relays at 64% drained a burst in 12 and 18 s with the rules, and in 16 and 16 s without. After a cut of 7 s they took 38 and 46 s.

**Tried.** A rise that doubles with each consecutive sample without a queue needs no state about the start. It overshot on every later cycle too, and failed the model's drain for round trips of 30 and 150 ms.

**Costs.** Beside two BBR uploads the relay may still be later than at 77964582. The two worse runs began 10 s after a rise of the load, so their minimum may have been that of the lower load; the others began after 15 s. A link whose rate falls below that minimum looks like another sender's queue, so the relay then writes without a limit, as 77964582 does.
A relay that has had no two uncongested intervals has only the minimum of 0.5 Mbit/s.

## Not covered

[A link that drops without a queue](bugs/shallow-queue-drains-slowly.md), and a publisher or proxy on the relay's side of the bottleneck, whose prompt path hides it. Both need `bandwidth_mbit`.

# The relay queues its own output

**Problem.** [A burst of 4 s congested a stream's relays for good](bugs/fixed/relay-links-stay-congested.md). Five relays on uplinks of 5 Mbit/s, with queues of 100 ms, serve 1,500 subscriptions.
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

# Recovery on a congested host

## Problem
[500,000 devices on one stream](full-scale.md#what-the-full-run-found) joined, and then made 20,000 handshakes a second for good. The [event gate](overload.md) did not help: it sees only the waits inside one process,
and paces only the dials beside a connected primary.

One machine shows it with 4,000 separate devices that arrive within 16 s, 16 relays and 0.2 messages/s, on a loopback of 7,500 packets/s with a queue of 1 s (the `tc` commands of `bench/cmd/bench-join/limit-link`, for all traffic).
The stream needs 1,600 packets/s. The devices opened 2,100 connections a second, and 3,175 had joined after 180 s.

## Cause
Traces of single devices in a model, `crowd_model_test.go`, showed these amplifiers:

1. A dial was overdue after 0.5 s, and each overdue dial added another. One `Pong` that was late therefore cost 63 dials within 3 s, and any frame allowed the next 63.
2. A dial or an unanswered ping ended its link after 5 s, which wasted a handshake in progress, or a working feed.
3. Dials that were no longer needed ran to their end, as links for repairs.

## Design
A relay that has failed answers promptly or never. So only a slow *success* is evidence of congestion, and without one every timeout is as before.

- A round trip over 0.5 s is such evidence, unless another open link owes no answer. The driver reports the TCP connection, because under overload no handshake ends to be measured.
- For twelve times that round trip, no dial is overdue, no link times out and no backup is replaced. The search stays within two backups, and a batch that a backup had first is not the primary's loss.
- The first backup is dialed as early as before. A prompt answer of any other relay ends the state.
- The timeout is at most a heartbeat interval plus the deadline, for which a relay can conceal an idle stream anyway. The state lasts that long, and three times as long once a second relay has been slow.
  One relay renews the state only when the head has reached a new signed frame.
  My first rule asked only for a new frame; a review by a model showed that a primary that passed one in ten then held the search for 93 s.
- A dial that is no longer needed is closed, and a dial that times out in congestion requests no early grant.

The auditors' classifier is unchanged.

## What each part gains
The model has 100 devices, 64 relays and one FIFO queue with TCP's retransmissions. A sweep had queues of 0.2 to 20 s, 0.8 or 1.2 packets/s for each device (the stream needs 0.4), four disturbances and three seeds: 96 runs.
A run is bad if a device is still behind four minutes after the disturbance. The rows of one group differ in one switch of a prototype.

| Variant | Bad runs | Dials for each device, summed over the 32 cases |
|---|---|---|
| First prototype | 12 | 1,491 |
| Without the report of the TCP connection | 67 | 3,727 |
| The wide search allowed in congestion; beside a late primary | 15; 14 | 1,627; 1,593 |
| Second prototype | 2 | 1,513 |
| Unneeded dials run to their end | 16 | 1,949 |
| Twelve round trips in place of six | 0 | 1,450 |
| **Chosen:** that, without the first four rows of the next table | 6, all at 0.8 packets/s | 1,836 |

The longer state after a second relay came later. In a shorter sweep, with Linux's SYN intervals and the relay's handshake timeout, it cut the dials from 714 to 571, and the bad runs from 5 to 3 of 36.

With real processes, one run each on a shared machine, before that addition:

| Limit | Before | After |
|---|---|---|
| 7,500 packets/s with a queue of 1 s, from the first join | 3,175 devices joined in 180 s, with 365,000 connections | All 4,000 in 48 s, with 13,600 connections; all 68,000 messages |
| 4,000 packets/s with a queue of 0.3 s, from just after the joins, for 100 s | 13,976 of 88,000 messages | All 88,000, but the p50 was 17 s: **the link stayed congested,** with about 330 connections a second |

The second limit is twice the stream's need, and the publisher's links share it. It applies on an `ifb` device, because a sender sees a drop in its own queue at once, and then fails a connection within 2 s.

## Tried and not kept
| Option | Result |
|---|---|
| The first grant's round trip as evidence | 13% fewer dials, mostly of joins. But a grant also waits in the issuer's queue and for dead issuers, which would delay a join behind a frozen primary by up to 40 s. |
| A late `Pong` ends the suspicion | 1,513 dials against 1,526 |
| A longer wait for a `Pong` in congestion | 1,513 against 1,512 |
| A later redial of the primary | 1,513 against 1,543 |
| Keeping the last open link for 30 s while no relay answers | 1,491 against 1,398 without |
| Doubling the round trip at each timeout; 24 round trips; 40 s for an open link | 736, 727 and 728 against 714 |
| A relay that allows a handshake 40 s, not 10 s | 652 against 714, and 548 against 563 with the longer state |

**Wrong guesses.** That late `Pong`s would be evidence enough. And my first model retransmitted each frame alone; with it, devices that dialed only three times a minute still never recovered, and I added options for that. TCP joins a backlog into one segment.

## A narrower search on slow streams
On 46 machines, at 1f244bac, all 13 million messages then arrived, but [the workers stayed congested](bugs/crowded-hosts-recover-slowly.md), with 54,000 connections a second. With 225,000 devices and 29 relays neither version congested.

So a search for a feed now has six dials at once, unless the last batches came at four or more a second, or a heartbeat is overdue, or no signed frame is known. In the model that cut the dials after a disturbance of 12 s from 856 to 492;
the bad runs were 7 and 8 of 48, two minutes later. After one of 40 s, which outlasts a heartbeat, it gains 8%. With real processes, 48 relays and 5,000 packets/s, it cut the connections from 71,000 to 41,000 in one run each, but both links stayed congested.
Ending a live backup at once, deferring the first one, and sending no pings in congestion saved at most a tenth of the model's late deliveries, and were not kept. The price is that a slow stream's subscriber in a partition tries six relays every 5 s, not all within 3 s.

The [pacing of dials in an overloaded process](overload.md) was still needed, until the [recovery budget](recovery-budget.md#deletions). Without it `overload.toml` delivered 77,000 and 87,000 a second at its highest load, against 110,000 and 107,000, and 120,000 before all of this; side by side on a shared machine.

## After the loss of a publisher
Each relay then declares a stall, and each subscription replaced its backup every 0.7 s until it had tried all: 10,000 handshakes a second in a tenth of the network. Now a backup that declares a stall beside a primary that does
is kept for four of the stream's batch intervals, at most the deadline, with jitter. A liar gains nothing, because silence holds a subscription of such a stream for longer. Handshakes of one subscription in the model, with a deadline of 10 s:

| Relays, batch interval | Within 3 s | 8 s | 30 s | 120 s |
|---|---|---|---|---|
| 6, 70 s | 5 → 1 | 5 → 2 | 7 → 4 | 8 → 8 |
| 11, 5 s | 5 → 1 | 10 → 2 | 10 → 4 | 12 → 10 |
| 25, 0.5 s | 5 → 2 | 12 → 5 | 24 → 19 | 28 → 27 |
| 7, 0.2 s | 5 → 4 | 6 → 6 | 7 → 7 | 9 → 9 |

So the peak falls, and a short outage costs less, but a long one costs as many handshakes, and up to 70% more pings. The first backup is still dialed at once.
Honest relays that reach neither the publisher nor a peer that has it now delay a slow stream by up to a deadline each.

Doubling the delay for every stream was rejected in a review by a model: relays bound their history in bytes, so a busy stream's messages could be evicted before the search reached the relay that has them.
A question by datagram would save the handshake, but pages cannot send one. It was not built.

## Limits
- When the delay jumps from under 0.5 s to over 3 s, a device that joins, or follows a busy stream, still dials every relay once, because that looks like a partition.
- A primary and a backup that collude can keep the state up while they answer slowly. With all other relays but one unreachable, a review by a model measured a delay of 180 s among 10 or 30 relays, and 77 s among 5, against 71 s if the two only conceal. A fast stream's history can be shorter than that, which gives a gap.
- A page does not see its TCP connections open, so it learns only from `Pong`s and whole handshakes.
- A subscriber whose round trip always exceeds 0.5 s tries backups one at a time, and reports omissions but no outages.

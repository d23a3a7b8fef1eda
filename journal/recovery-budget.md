# A client pays for suspicion from one budget

## Problem
A cut of 3 s left a [watchlist's link](bugs/fixed/watchlist-stays-congested.md) congested for good, and a burst of 4 s [the links of five relays](bugs/fixed/relay-links-stay-congested.md).
A full link drops packets, TCP backs off, the silence starts dials, and those fill the link: handshakes and abandoned frames were 36% and 53% of its bytes.
[Longer timeouts after slow answers](crowded-hosts.md) did not help, because a queue of 100 ms drops packets and delays none.

The limit is the backlog over the spare capacity: 5.6 s for the watchlist at 65% load, 17 s at 85%, and 10 s for the relays at 64%.

## Design
A timeout, lateness and a declared stall are *suspicions*. Four steps need a dial of 5 kB from the client's token bucket: the start of a backup's feed, a dial beside an overdue backup,
the replacement of a failing one, and the close of a link for a timeout. Evidence and repairs are free.

| Rule | Reason |
|---|---|
| The capacity is five dials and half of one for each subscription | One relay of three can fail without a wait |
| It earns 5% of the delivered bytes, and its capacity in 100 s | That bounds the waste on a full link |
| A handshake within 100 ms of the fastest with that relay refunds a dial | It has used spare capacity |
| A relay that owes an answer and is silent on all links is exempt, until it is heard. Its timeout then quadruples for 100 s | A freeze or a partition must not wait. The end of the client's own outage cancels the dials in progress |
| After such an outage, a silent link to a relay that answers again is redialed before a backup is tried | It is in TCP's backoff. A backup costs two dials, and the backlog twice |
| A search in turn may use half of the capacity, and one dial for each relay | One search always fits, and many leave room for a failover |
| Redials of a primary beside a live backup take only that half, and a replayed frame costs nothing | Otherwise a primary could empty the budget, and then withhold the client's other streams |
| A dial in the client's own queue keeps its turn | Its timeouts made [mass joins](bugs/mass-join-on-full-processors.md) slow |
| No request waits beyond a tenth of the retention time, and no search beyond its former pace | Other subscriptions cannot starve one until its messages are evicted |

The auditors' `Link` has no budget. A relay can tell a subscriber with an empty budget from an auditor only by leaving a ping unanswered for 5 s, which fails a sample.

## Measurements
Seconds until the backlog stays below one second of the feed, and dials. 500 streams with messages of 1 kB share 10 Mbit/s; the relays serve six watchlists over 5 Mbit/s each.
Each row adds to the one above, and is one run on a machine whose load was 80 to 180 on 32 cores.

| Variant | Watchlist, 65% | Watchlist, 85% | Relays, 64% |
|---|---|---|---|
| Before | never; 6,306 in 80 s | | never, at 77964582 |
| The budget, with exempt dials charged when the relay returns | over 30 | never in 50 s; 923 | |
| Refunds, the redial, and exempt dials not charged | 9; 542 | 42; 1,051 | 16; 1,682 |
| That with a quarter of the capacity | 11; 585 | 47; 873 | |
| A redial after a timeout also defers the backup | | 24; 887 | |
| The redial only after an outage, or with half of the budget spent | 7; 525 | 29; 905 | |
| The redial only after an outage | | 23; 795 | 19; 1,792 |
| **Chosen:** the longest wait and the last rules, with [the relay's queue](relay-output-queue.md) | 8 and 7; 598 and 623 | 26 and 28; 857 and 845 | 13; 941 |

At 80% load the relays' limit is 28 s. They drained in 44 s, and in another run in 60 s, **which misses twice the limit.** A relay that queues its output answers handshakes promptly, so the backups of late primaries are refunded: about one dial for each subscription.

Against 77964582, alternately, with 500 streams and a load of 55 to 125. The first run of the new version preceded the rule on a primary's redials.

| | 77964582 | With the budget |
|---|---|---|
| Freeze, p99 in s | 2.88; 2.85; 2.85 | 2.86; 2.87; 2.88 |
| Kill, longest delay in s | 2.64; 0.25; 0.13 | 0.21; 0.12; 0.58 |
| One relay at 0.3 Mbit/s, p99 in s | 4.2; 2.6; 1.5 | 2.8; 2.4; 3.1 |
| The same, longest delay in s | 15; 6; 15 | 13; 16; 18 |
| Deliveries for each CPU-second of `subscribe` | 17,938; 8,637; 8,521 | 9,799; 10,709; 7,957 |

That load hides any difference in CPU time. In a benchmark of the core alone, the budget added 0.1 to 0.5 µs to a frame.

**Why the budget alone was slow.** The link was only 77% full while it drained. `ss` showed 306 connections in their fourth backoff, 143 in their fifth and 75 in their sixth. Linux rounds long timers, so
they retransmit in bursts, half of which the queue drops, and the link is idle between the bursts. A new connection is the only cure, and 5% paid for six a second.

## Deletions
The [pacing of dials in an overloaded process](overload.md) is gone. `overload.toml` made 13,500 and 13,710 connections without it, and 15,376 and 11,544 with it; with `separate_clients`, 21,231 against 21,530.
The core was shared, so the rates of those runs show nothing.

[The timeouts after slow answers](crowded-hosts.md) stay. Without them all six cases of `TestCrowdRecoversFromCongestion` fail, because separate devices share no budget.

## Tried and not kept
| Option | Result |
|---|---|
| A budget for each subscription | The model's watchlist stays congested, as `TestCheckerFindsTheCongestionOfSeparateBudgets` shows |
| Always redial a silent link first | With one relay at 0.3 Mbit/s the p99 was 10.6 s, and 9.2 s with the redial at half of the budget. It is 4.2 s now, and was 2.0 and 4.4 s before; one run each |
| Charging exempt dials up to an eighth of the capacity, or all of it | 35 s at 85% for both, under a load of 290 |
| A longest wait of 30 s | The waits alone are 3.3 dials a second for 100 streams, which was more than the model's spare capacity |
| A debt of up to the capacity | No clear gain in the model at 85% |
| No backup for the second after a primary has recovered, unless one is live | It saved 13% of the relays' dials at 80% (1,951 against 2,216 in 50 s), and no time. But one case of `TestCrowdRecoversFromCongestion` then had 104 dials, where it allows 99. Other seeds exceed that without any budget |
| Exempting a dial beside an overdue backup only after the primary's timeout | No change beyond the seeds' in the model of separate devices |

**Wrong guesses.** That a share of the bytes would be the only signal needed. That the budget would help separate devices: their only link is silent, so their dials are exempt, and the model's counts did not change.

## Limits
- While other subscriptions keep the budget empty, a relay that answers pings and withholds a stream holds it for up to a tenth of the retention time. A busy stream's history can be shorter than that.
- The [search for an absent publisher](bugs/absent-publisher-keeps-dialing.md) never ends.
- The model's watchlist does not recover at 85%. Its TCP sends a whole backlog as one segment, which blocks the queue; that this is the cause was not shown.

## The deleted pacing under overload

A review asked whether 1142fa90, which deletes the pacing of dials, costs goodput. `scenarios/overload.toml` ran on one core of an idle machine, alternately with that commit and its parent.

| | With the pacing | Without |
|---|---|---|
| Goodput at 200 times the base load | 100%, 100%, 75% | 66%, 100%, 100% |
| End of the backlog, s | 56, 55, 57 | 62, 52, 51 |

Every owed message arrived. Each version had one bad run, so three runs show no difference, and the deletion stays. This core carries most of that load; a slower one was not tried.

# Goodput past saturation

## Problem

With `scenarios/overload.toml` on one core, deliveries fell from 6,700 a second at 10 times the base load to 3,300 at 50 times, and had not
recovered 40 s after the load ended. Work is spent for each batch, and batches held one message. Lateness then caused dials, duplicate feeds
and repairs, which caused lateness. [Earlier attempts](subscriber-overload.md) used late acknowledgements as the signal, which a pause of 1 s also gives.

## Model

1. **A relay measures its queue delay:** four times a second, the time from a timer to a task on each event loop. It states the mean of the last eight
   but the longest in each acknowledgement. A pause is one sample, so it changes nothing. The value falls with a half-life of 2.7 s.
2. **The publisher spaces a stream's batches** by 32 times the delay that three quarters of its relays state, and by at most half of the deadline. The rule is proportional, so a
   slightly busy host adds little. No relay slows another stream.
3. **An overloaded subscriber process handles events in the order of arrival,** two for each processor at a time. A timeout thus waits behind the frame that answers it, and the
   application does not wait behind thousands of readers.
4. **It paces the dials that only suspect a relay,** while an event waits over 100 ms. A closed connection, a proven omission and a subscription's start dial at once. The [recovery budget](recovery-budget.md#deletions) has since replaced this.

A page needs neither 3 nor 4: its event loop is already in order, and it has few subscriptions.

## Results

Thousands of deliveries a second, with all 23 processes on one core of an idle 32-core EPYC. The variants ran side by side on separate cores, three times, with the switches
in `journal/overload-switches.patch` of commit 500cefc4. 20,400, 102,000 and 408,000 are offered.

| Variant | 10 times | 50 times | 200 times |
|---|---|---|---|
| Only 3 and 4 | 7, 7, 9 | 5, 6, 5 | 4, 7, 3 |
| Only 1 and 2, by a majority and without the decay | 19, 20, 19 | 37, 97, 85 | 3, 24, 19 |
| And 3 | 19, 19, 19 | 99, 97, 100 | 76, 105, 120 |
| And 4 | 19, 19, 20 | 97, 98, 99 | 80, 140, 189 |
| And the decay | 20, 20, 20 | 86, 99, 101 | 99, 203, 138 |
| **And three quarters in place of a majority: chosen** | 20, 20, 19 | 95, 99, 99 | 122, 130, 201 |

The runs differ more than the last three rows do, so the gains of 4 and of the decay are likely, not shown. Without 3, on a shared machine, 4 cut the repairs from 57,000 to 200 a second, in one run each.

## The final code against the third release

The results above are the prototype's. Commit a68e11b6 then alternated with befb9ec, three times on an idle machine;
docs/benchmarks.md of commit d608c247 has every run. The two commits also differ in much besides this design, the simulator included.

- **Goodput no longer falls as the load rises.** It is 101,000 deliveries a second at 50 times and 129,000 to 158,000 at 200 times, against 2,700 to 6,300 and 7,400 to 9,500.
  The prototype's 201,000 did not recur. At 200 times that is about a third of the load, so the p99 is 20 s. The backlog was gone 30 s later.
- **That failover is unchanged is not shown.** After a freeze the p50 is no worse, and two runs' p99 match befb9ec's 1.7 s, but the third's is 4.1 s.
  After a kill the median run is slower (p50 35 against 21 ms, p99 84 against 52 ms), in ranges that overlap: each version's p99 varies twofold.
- **The 4.1 s was a [frozen backup behind the dial limit](failover-stall.md#a-frozen-backup-behind-the-dial-limit),** as found later. A p99 of 313 stalls is about the fourth longest. That run's processors waited 24 s for their host, but befb9ec kept 1.7 s
  with a wait of 85 s. The run's logs were not kept, and it was not repeated. Longer batches delay the detection of a frozen primary (see [Costs](#costs)),
  but that run's delivery p99 of 6.6 ms gives no sign of them.

## Goodput as a figure

The report now gives each phase's `goodput_share`: its delivery rate over the owed rate, or over the run's peak if that is lower. It counts late
deliveries, and one phase is the peak by definition, so it belongs beside the rates and the p99.

The first measure of recovery was the last late delivery. It gave 48, 31 and 31 s, although all but at most five of 5.5 million had arrived after 13, 14 and 10 s. Two of those times are a heartbeat interval after the load's end,
and the scenario's relays lose 0.02%, so a lost last batch of an idle stream is the likely cause; that was not traced. The report has both figures.

## Tried and not kept

| Variant | Result |
|---|---|
| A factor of 8, 16 or 64 | At 200 times: 85 to 116; 88 to 140, both with a limit of a quarter of the deadline; 87 to 168. With 8 the p99 at 50 times reached 17 s. |
| The median of the probes | A probe that waited 17 s counted once, and the median stayed at 115 ms or less. 15,000 to 19,000 deliveries/s. |
| A busy relay tries no peers, and does not verify the ring's duplicates | 77, 114 and 182 at 200 times, against 80, 140 and 189. Long batches already keep relays timely. |
| The event loop gives tasks as much time as reads | Worse in three of four pairs of runs. |
| The simulator records deliveries in bulk | No gain: it held its mutex as long in total. |
| A subscription stops reading while the application is behind and the process busy | Not built: a program that reads rarely would lose its 4 MiB on any busy host. |

## Wrong guesses

- That dials were the main waste. Without longer batches, pacing them gains nothing.
- That a subscriber process with a long run queue is merely late. Its readers kept filling their queues, while the application's goroutines waited behind a preempted holder of a
  mutex, and got nothing for 10 s at a time. Any application with one lock would see that, so the library now keeps the run queue short.

## Costs

- Publish times are those of the seal, so a held message is not late. Colluders with three quarters of a route can hold its stream at half of the deadline, unseen, and make its audit samples that much longer.
  With 40% of the positions they have 9% of the routes of five; a majority would be 32%.
- Batches over 250 ms apart are no burst, so a frozen primary is then noticed after about four of them. A closed connection is noticed at once.
- Only relays can lengthen batches. A subscriber that alone is too slow falls behind, and catches up later.

# A flash crowd during partitions and relay outages misses messages

Status: not reproduced

**Found by** a simulator run of 240 relays that kept all 32 cores busy.

**Symptom.** Subscribers missed 2.5% of their messages, all at the ends of subscriptions, and the p99 stall after a kill was 89 s.

**Attempt.** A smaller run that had spare CPU: 40 relays, 20 streams and 1,200 subscribers, an eightfold audience on 30% of the streams for
100 s, and meanwhile two partitions and two outages of 30% and 50% of a site's relays. All 770,865 owed messages arrived, and the p99 stall after
a kill was 0.3 s. The original size was not run again. The simulator counts a message as missing if it is late at a subscription's end, so the
likely cause is [overload](fixed/goodput-falls-under-overload.md).

**Second attempt.** 30 relays, 20 streams, 300 subscribers, `T` = 40 s, the same crowd for 80 s, a partition of 100 s, and an outage of 30% of the minority's relays.
Each row is one run on a busy machine, and none missed a message.

| build | partition | delivery p99 | p99 stall after a kill |
|---|---|---|---|
| Second release | one-way | 71 s | 88 s |
| With the [fix for one-way partitions](fixed/one-way-partition-stalls-minority.md) | one-way | 1.4 s | 52 s |
| The same | two-way | 0.1 s | 1.6 s |

So a long stall needs no large network, only a one-way partition.

**The remaining stall is no bug.** Three more runs, with the relays down for 50 s, missed no message. Two had such stalls, of up to 63 s, and one of these was traced. Its two stalled subscriptions and
their publisher were on the minority side, where only one of the stream's five relays was attached. That relay was killed, so no path was left. They resumed through it 2 s and 13 s after
its restart. The run's 31 other affected subscriptions had another relay on that side, and resumed within 1.7 s, but for one after 6 s. The ledger settled every epoch on time.

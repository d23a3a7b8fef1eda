# A flash crowd during partitions and relay outages misses messages

Status: not reproduced

**Found by** a simulator run of 240 relays that kept all 32 cores busy.

**Symptom.** Subscribers missed 2.5% of their messages, all at the ends of subscriptions, and the p99 stall after a kill was 89 s.

**Attempt.** A smaller run that had spare CPU: 40 relays, 20 streams and 1,200 subscribers, an eightfold audience on 30% of the streams for
100 s, and meanwhile two partitions and two outages of 30% and 50% of a site's relays. All 770,865 owed messages arrived, and the p99 stall after
a kill was 0.3 s. The original size was not run again. The simulator counts a message as missing if it is late at a subscription's end, so the
likely cause is [overload](goodput-falls-under-overload.md).

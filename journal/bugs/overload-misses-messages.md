# Subscribers miss messages on an overloaded machine

Status: not reproduced

**Found by** `honest-outages` and `honest-partitions` on wire 3, which missed 1, 10,265 and 15,909 messages while a subscriber process waited up to 11 s for a processor.
Their logs were not kept. The suspicion was a silent loss, and that is what was not reproduced.

**Method.** The simulator counts a message as missed if it has not been read 13 s after its subscription's planned end, or if the subscription took over 30 s to start and began above it.
Four runs logged each such subscription's status, start time, gaps and missing range. Two had 40% of the size, on four cores shared with busy loops.

| Run | Missed | After the last one read, or none read | Below a start that was over 30 s late, or never started | In a reported gap |
|---|---|---|---|---|
| `honest-outages`, 40% | 39,646 | 73% | 27% | 0 |
| `honest-partitions`, 40% | 490 | All | 0 | 0 |
| `honest-outages`, load average up to 540 | 65,980 | 47% | 53% | 10 |
| `honest-partitions`, the same | 1,099 | 99% | 1% | 0 |

No subscription passed an owed message without a gap. The last three runs also checked that none that read a message began above a message scheduled after `Subscribe` returned.
Most that lacked their last messages had the status "no relay accepts the subscription". Those that were inspected with the status "live" were still receiving, or had the messages queued.
The last two runs also had [relay crashes](fixed/late-handshake-timer-crashes-relay.md).

With that fix, at a load average of 105 to 192, the full scenarios missed 1,416 and 346 messages, none between two that arrived. Their audit traffic reached 1.17% and 1.37%.
The ten subscriptions that were inspected lacked their last messages, and had no gap. Two of them lacked a single message.

**Not settled.** No run had a quiet machine, so these runs do not show that the scenarios pass on wire 3, or that recovery is as fast as before. The original single missed message was not traced.
The gaps were "no reachable relay retains the messages"; whether a relay that had them was only too slow to answer was not traced.

**On an idle machine,** later, one run of each passed at f806e49a. `honest-outages` delivered all 7,209,055 owed messages and `honest-partitions` all 5,343,547,
with at most 0.81% and 0.95% of audit traffic over three epochs.

# A restarted relay counts replayed history as its rate, and closes subscriptions

Status: fixed

**Found by** an independent test of the promises, on real processes.

**Promise.** A restart costs an honest relay at most its pay for that time. A relay closes subscriptions only past `bandwidth_mbit`.

**Symptom.** A stream has run for 220 s at a steady 36 kB/s. A relay's 20 billed subscribers use half of its `bandwidth_mbit`. After a clean restart,
which left 1 ms unpaid, it served 11 of them, and all only after a minute. With `T` = 20 s, receipts withheld 48% of the next epoch's pay.
The second release has the fault too. With a publisher that had just restarted, the relay closed none and lost nothing.

**Cause.** The publisher replays up to 8 MiB of each stream to a relay without history (`maxReplayBytes`). `appendFrameLocked` adds those batches to `batchBytes`, which
`bandwidthMeter` (internal/relay/bandwidth.go) takes as what every subscription has received in the last minute, although none reads them.

8 MiB looks like 1.1 Mbit/s for each subscription. In one run with the default of 1,000 Mbit/s, a relay kept 962 of 1,500 subscribers of a stream that was by then
nearly idle, and all only after 36 s. It spares subscriptions that still have limited tickets.
By reading, a newly assigned relay, and one that returns from a long partition, get a replay too.

**Fix.** The meter counts for each subscriber only the new batches above the start of its live feed, and takes the mean (`countDemandLocked`). In the script the relay then
kept all 20 subscribers and its whole pay.

**Rejected** (by reading). Weighting each batch by the age of its publish time: a publisher could backdate a flood, and make the relay late for other streams. Counting the
bytes written: they never exceed what the link carries.

**Wrong guess.** A stream without subscribers first counted the batches that were not late. With a long deadline that is the whole resend
(`TestResendBeforeTheFirstSubscriberTakesLittleBandwidth`).

**Cost.** One lock of the stream for each subscriber at each check of the connections. A stream without subscribers weights its batches by their age. If they are backdated, its first crowd is shed
within the meter's minute, as when a flood starts, and no longer at once. By reading, a resend after a partition still counts for the subscribers that stayed connected, because they are sent it.

**Tests.** `TestResentHistoryTakesNoBandwidth`, `TestRateOfAStreamIsKnownBeforeItsFirstSubscriber` and `TestBackdatedBatchesTakeBandwidthDespiteNewModes` in internal/relay.

# A primary that conceals a stream from its first batch stalls the subscriber until a heartbeat is due

Status: open

Known issue (Stalls and wrong reports): A primary relay that conceals a stream from its first batch stalls a subscriber for up to a heartbeat.

**Found by** the first version of the browser subscriber's benchmark, whose p99 was 10.2 s in place of 0.7 s.

**Cause.** A subscription expects a frame within a second only after it has seen a burst. A primary that withholds the burst's start, and answers
pings, gives it the same input as an idle stream does, until the next heartbeat is overdue. No message is lost.

**No fix is possible** with one feed. A shorter heartbeat interval, or asking a second relay each second, would cost every idle subscription
that traffic, which `LiveBackup` offers to those that want it. The declared rate is no evidence, because a stream may stay below it.

**Independent check.** By reading, the argument holds for one connection, but omits an option. A second relay could send one signed head
when the stream leaves its idle state, and nothing else. That costs a standing connection for each subscription and one frame for each
burst, but no traffic while the stream is idle, and far less than `LiveBackup`. So a fix has a price, and is not impossible. It was not
built.

**Attempt, not kept.** `needsLiveBackup` kept a backup live until the primary had shown a burst, which needs no change of the protocol. In the model the delay
fell below 2 s. But every subscription of an idle or slow stream then has two feeds for good. That doubles its connections and deliveries, and relays that
are assigned one connection for each subscriber would close backups for capacity, including those that repair a loss. That is worse than a delay which the
subscriber guide states.

**Second attempt, not kept.** That option was then built in the core and the model's relay, not in the real one. A subscription kept a link without a feed to a second relay
until its primary had shown a burst, and that relay sent its head when a burst began. The longest delay fell from 34.2 s to 0.97 s, with no added delivery. But an idle
subscription has two connections in place of one. Issuers fill 75% of a relay's capacity with primaries, so a full network has room for only a third of those links, and
the idle links would compete with live backups for it. And when the second relay concealed the stream too, nothing arrived in the test's 60 s, as without the change.

**Further options,** on paper. A signed promise of the next frame's time helps only once the subscriber has a frame of the burst. Shorter heartbeats for streams that declare a rate
move the same cost to their idle subscriptions. With one feed, the longest stall times the rate of idle frames is constant.

**Test.** `TestPrimaryThatConcealsABusyStreamFromItsFirstBatchIsLeftInTime` in internal/stream/subscribercore requires the documented bound, and has
the second as an expected failure.

**A heartbeat interval for each stream** was rejected in a review by a model. It would touch the ledger, the audit's timeouts, the issuers and both subscribers, for what `LiveBackup` already offers, and the default would keep the stall.

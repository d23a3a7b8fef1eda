# The measured output limit delays a relay that its link would serve in time

Status: fixed

**Found by** the [tester of the congestion fixes](../../testing/tester-congestion-fixes.md). The [output queue](../../relay-output-queue.md) caused it, and no release had it. Late deliveries count against an honest relay.

**Symptom.** Three relays at default settings use a third of their uplinks. One CUBIC upload on the same link made messages 6.8 s late, against 1.5 s at 77964582.
Snapshots that each took 0.2 s of the link arrived up to 2.6 s late, against 0.24 s.

**Cause.** A limit that reacts to delay yields to a flow that reacts to loss, so it fell to 0.5 Mbit/s, and each suspension released the backlog as a burst.
A limit that began after a burst took that sample's output, which was almost nothing, and then rose by 5% for each sample.

**Fix.** The limit never falls below 80% of the mean output before the congestion, and it doubles until its output has kept a queue. [relay-output-queue](../../relay-output-queue.md#the-lowest-limit) has the figures and the costs.

**Tests.** `TestLimitYieldsLittleToAnotherSendersQueue` and `TestLimitThatStartsAfterABurstDelaysTheNextLittle` in internal/stream/relaycore; `limits/output-limit-delays-timely-relay` in test/reproductions.

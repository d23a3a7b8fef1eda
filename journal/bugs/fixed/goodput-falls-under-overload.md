# A host that is short of CPU delivers less as its load rises

Status: fixed

**Found by** the scenario `overload` with all its processes on one core.

**Symptom.** Past the host's capacity, deliveries a second fell by 15% to 28% in four runs, and stayed level in a fifth. Other work
shared the core, so the size of the fall is uncertain. Earlier runs gave 26% to 38%.

**Cause.** Relays receive and verify every published batch before they deliver any, and nothing slows the publishers until a stream has 4 MiB
unacknowledged. The more is published, the less CPU is left for deliveries.

**Attempt without a result.** `admitMessage` refused every message while no relay had acknowledged a batch of 750 ms ago. At a load average over 80 the scenario
produced no report on one core, with or without that change. It was not kept: it also holds a stream below its declared rate on a slow path.

**Attempts with longer batches, not kept.** The CPU goes to each batch, not to each message. So once a batch had waited 750 ms for an acknowledgement, `HandleRound` held batches
for up to 1 s, falling to 0 over 30 s. The table has deliveries/s in the script's scenario, on one core of a shared machine with a load average of 70 to 380. Each row is one run.

| Whose acknowledgement | Batches held | 3 times the load | 10 times | 200 times |
|---|---|---|---|---|
| Unchanged | | 6,372 | 3,858 | 4,489 |
| | | 6,374 | 3,864 | 4,810 |
| Any relay's | That stream's, at most 200 ms | 6,376 | 4,005 | 2,843 |
| Any relay's | That stream's | 5,684 | 2,652 | 5,947 |
| A majority's | That stream's | 6,339 | 2,748 | 7,759 |
| A majority's | Those of all the publisher's streams | 5,761 | 20,900 | 16,735 |
| | | 6,371 | 9,357 | 10,548 |
| | | 6,372 | 18,799 | 36,026 |

Only the last variant helps, and two of its three runs had no fall. But it turns ordinary faults into delays. On five relays with 50 messages/s, a pause of three for 1 s raised
the median delay of the following seconds from 1 ms to 419 ms. A primary that then froze stalled the subscriber for 5.1 s in place of 0.7 s, because batches that far apart are
no burst. One run each. By reading, one stream's relays could also delay every stream of its publisher. That is worse than the bug.

**Fix.** Relays measure and state their queue delay, which a pause does not raise, and publishers lengthen their batches with it. [overload](../../overload.md) has the design and the figures.

**Tests.** `TestBatchesLengthenWithTheDelayOfMostRelaysUpToHalfTheDeadline` in internal/stream/publishercore, `TestWatchlistRecoversFromACut` in internal/stream/subscribercore, and `scenarios/overload.toml`.

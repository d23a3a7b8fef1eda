# Long samples of a bursty stream empty the sentinel's budget

Status: fixed

**Found by.** A trace of a workload on which intermittent droppers stayed: 300 relays, bursty streams and 60 s epochs.

**Symptom.** One honest relay with a poor link cost the sentinel 51,000 messages, more than its whole bucket, and the droppers
then got too few samples. In 32 virtual runs, audit messages reached 5.3% of three epochs' deliveries in `tiny-bursts`, and 1.3% in
`unlisted`.

**Cause.** A long sample reserves the cost of its window at the reported rate, but could take 4,096 batches of a burst. Dozens open
before the first has ended, and the budget forgives most of a debt.

**Fix.** A long window ends after its expected batches. The two scenarios reach 0.84% and 0.81%. Rapid samples, which only buy
speed, also leave a small bucket the cost of one slow conviction.

**Cost.** `old_feeds` droppers, which only long samples see, had their outcome in 16 of 32 runs, from 19.

**Test.** `TestLongSampleOfABurstCostsAboutItsReservation` in internal/audit. Intermittent droppers on bursty streams
[still often stay](../confined-loss-escapes-samples.md).

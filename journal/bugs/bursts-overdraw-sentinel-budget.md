# A dropper on a bursty stream takes the sentinel's whole budget, and stays

Status: open

Known issue (Droppers): In a small network, a relay that drops 12% of one stream of rare, fast bursts can outlast three epochs.

**Found by** an independent test of the fix of [rate-rise-stops-sentinel-samples](fixed/rate-rise-stops-sentinel-samples.md), on real processes.

**Promise.** Audit messages stay under 1% of the deliveries of any three epochs, and a relay that drops 10% is ejected within three epochs.

**Symptom.** Eight relays carry about 370,000 deliveries in each epoch of 20 s. One relay's only stream has 16 subscribers, and 1,500 messages/s for 3 s in every 25 s.
That relay omits a share of all its batches. The load does not fall, and nobody lies.

| loss | build | audit messages in each run | ejected in three epochs |
|---|---|---|---|
| 12% | After that fix | 4.5%, 2.5%, 2.3%, 0.9%, 0.03% | 0 of 5 |
| 12% | That fix reverted | 2.4%, 1.4% | 0 of 2 |
| 12% | Second release | 3.1%, 2.3% | 0 of 2 |
| 12%, the same messages at a constant rate | After that fix | 0.16% | 1 of 1 |
| 50% | After that fix | 5.2%, 5.0%, 4.4%, 1.6%, 0.4% | 3 of 5 |
| 50% | That fix reverted | 2.9%, 1.9%, 1.7% | 0 of 3 |
| 50% | Second release | 5.8%, 5.3%, 3.8% | 3 of 3 |
| None | After that fix | 0.05% | |

Nearly all of the excess is deliveries to the sentinel's samples. The late ejection may be [confined-loss-escapes-samples](confined-loss-escapes-samples.md).

**Cause** (read). A sample reserves its cost at the reported mean rate. A burst ends its window after `maxBatches` frames (internal/audit/sampler.go), however many messages each holds.
`spendShare` (internal/audit/budget.go) forgives a debt beyond `maxCheckMessages`, on the assumption that the stream's unreported deliveries pay for it. With 16 subscribers they do not.

**Tried, and not kept.** A window also ended, from its second batch on, at eight times its mean messages. Audit messages were then 0.03% and 0.12% at 12% loss, and 0.55% in
three runs at 50%. But none of those three ejected the relay, where three of five do without the limit. A sample that ends early still counts its whole exposure, so it proves less.

**Partial fix.** The table precedes [the pool](../audit-pool.md), which forgives no debt and ends the samples that overdraw it. The sentinel's messages are now 0.77% and 0.78% in two runs at 12% loss.
The relay stayed in both: three epochs hold three bursts, and a sample of one costs hundreds of the 10,000 messages that they earn.

**Test.** test/reproductions/core/bursts-overdraw-sentinel-budget.sh.

# Ejections are slower, and undetectable droppers keep more pay, than the targets allow

Status: open

Known issue (Droppers): The p99 time to eject a 10% dropper is 245 s (target 180 s), and one that serves every auditor keeps 73% of its pay (target 70%).

**Found by** the trials and the full-scale runs. The misses were then stated in the guides, and had no file.

**Symptom.** See the [benchmarks](../../docs/benchmarks.md#random-droppers). On six of eight generated workloads the slowest ejection exceeds their target of 300 s. The experiment `headline` has always checked 240 s, and misses that too.
These are targets; P3's three epochs hold in those runs.

**Cause.** No sound rule ejects before the loss exceeds an honest relay's allowance, which takes 95 s at the p99 of `headline`. That floor exceeds 300 s on three generated workloads, and explains none of the other misses.
[The limits of accounts](../receipt-probability.md) bound the pay that receipts withhold.

**Test.** `make trials` reports the missed targets. `make test` has none, because a p99 needs hundreds of droppers at full scale.

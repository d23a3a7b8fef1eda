# Why the trials were more hopeful than real machines

## Problem
On 196 machines `full.toml` gave 116 of 148 visible droppers their outcome, and the trials gave 96%. A tenth on 22 machines, with a greater part of path faults, ejected 6 of 15.

## What differed
The third column is the droppers that an audit can see, with their outcome, in two runs of `trials --scenario scenarios/full.toml`. Each row adds to those above it, and all have the audit's policy of that run.

| Added to the model | Evidence | Of 300 |
|---|---|---|
| Restarts of publishers, and of sentinels, which lose their evidence | The scenario has them | 287 |
| (Only as a test: three times the receipts) | 782,000 messages against 265,000 | 283 |
| **A skip on `ws://` is only a path fault**, and a receipt's hop to the counter | In the tenth's logs all five 10% skippers were first accused of path faults | 271 |
| A silence that ends before a heartbeat is due reaches subscribers as a skip | On real processes half of the reports against two `on_off` droppers were of skips, and in the model none | 275 |
| First leases keep the rights of the small, idle audience that they joined | The real first epoch had 1.5 times the receipts of the second, which had the partition | Not run alone |

**The WebSocket was the main cause, and no run on one machine could show it:** a `ws://` connection to a loopback address counts as authenticated. Between machines a tenth of a skipper's failed samples were path faults. Evidence of
all classes reached its threshold before that of skips alone, so the sentinel ordered a counting jury for a relay that it ejected a minute later. That spent the pool, and warned the `case_aware` droppers. Any dropper can register such a URL, so the
simulator keeps it, the trials now assume it, and the audit's policy changed.

Audit messages of the tenth, in percent of the deliveries. The model has ten issuers, as that run had.

| Kind | Machines | Model, before the last row | Model |
|---|---|---|---|
| Loss reports | 0.049 | 0.043 | 0.061 |
| Forwarded reports | 0.043 | 0.040 | 0.048 |
| Receipts | 0.141 | 0.091, scaled from one issuer | 0.155 |
| All | 0.86 | | |

The model's receipts have [the higher probability](receipt-probability.md), which adds about a seventh. With the same file the model gave 62 of 90 visible droppers their outcome, against 6 of the 14 that the real run judged. It also reproduced
the relay that served nobody and stayed: its follow-up jury sat in the partition, the seats' surveys excused it, and the case closed. Three droppers that were accused by 364 s got no jury, because the sentinel had spent 200,000 of the three epochs'
450,000 messages in the first.

With the changed policy and the receipts below, 290 of 300 had their outcome: `trials --scenario scenarios/full.toml --runs 2 --seed 4411`, a seed that the model was not fitted to.

## Receipts go straight to the counter
With ten issuers, nine receipts in ten cost four messages instead of two. In twelve trials of the tenth, 49 of 180 visible droppers stayed without that hop, and 60 with it.

| Option | Result |
|---|---|
| Send receipts along with the ticket events | Not built. Each receipt needs its own answer, and P4 counts every receipt however it is batched |
| **Try the first registered issuer, for a second** | The hop remains for pages, and while that issuer is down or cut off, which the model omits |

The counter now takes the handshakes: about 600 a second after an epoch's end at full scale, and an estimated 2,500 if a tenth of the relays failed all their holders of a right. That was not measured.

## The judges

| Change | Why |
|---|---|
| Stricter: a partition or a sponsor's restart stops only the clocks of the droppers that it cuts off | Every dropper of `full.toml` had 120 s more than P3 allows |
| A record's wait for its own case's follow-up jury is no delay by a storm | No false flag can cause that jury |
| A dropper's planned outages and partitions are not its loss | One that omitted nothing was reported with 11% |
| `websocket_only` may be held | Two lost 4% and 6%, although they failed every WebSocket subscriber |
| Silence of up to `T/10 + 10 s` before maintenance may stay paid | It looks like an honest outage |

Figures from before and after these changes are not comparable. Of the full run's droppers, about five would now pass and two would be late; that is read from its report, not judged again.

## A former counter's claims, on real processes
`scenarios/adversaries/recognized-auditors-partition.toml` makes an issuer count inside a partition, across the end of epoch 2. Whether it submits first depends on the phase of its tick, and in a run without the fix it did no harm.
A build that delays the present counter by one tick forces that order. Median pay kept for epoch 2, by five relays each:

| Build | Drops everything | Drops 10% |
|---|---|---|
| Delayed, without the fix | 97% | 100% |
| Delayed, with it | 1% | 67% |
| As shipped; epochs 1, 3 and 4 | 1%; 18%, 1%, 1% | 64%; 72%, 67%, 59% |

Half of the issuers, the counter among them, restart in epoch 3 of the last row. Ten issuers serve these 4,000 subscribers, and a sixth of the relays drop, so receipts decide P4. It was broken with 1.30% at 1 message a second, and I doubled that rate, which did not help enough:

| Receipts go | Their messages; after the counter's restart | Worst three epochs |
|---|---|---|
| Through the grant's issuer | 12,380; 4,010 | 1.06% |
| To the first issuer, and after any failure at once to the grant's | 10,100; 4,520 | 1.07% |
| To the first issuer, also after it has answered that it lacks the ticket | 6,610; 1,980 | 0.97% |
| **The same, but the repeat goes through the grant's issuer** | 7,140; 2,380 | 0.96% |

The third would lose all receipts while the first issuer is cut off from the real counter. The last run exits with 0. The third missed one message outside P9's excuse: it was published 11 s after its stream
got an honest substitute in the partition, and ended in a reported gap. That was not traced.

## Wrong guesses
- That receipts drained the pool. Tripling them cost four droppers of 300, within the noise.
- That the sentinels' restart mattered. It comes after most cases are decided.
- That real subscribers resume late after `close_old` closes them, since one such relay lost 11% on the cluster and none in the trials. Three lost nothing on one machine. That relay is unexplained.
- Three runs on cores that other work saturated were void.

## The direct receipts were removed
At full scale they [overloaded the counter](full-scale.md#the-second-run-of-three-epochs). With the hop, `recognized-auditors-partition.toml` had 1.06% of audit traffic, so it is expected to exit with 1 again.

# From 26 machines to 1,000

Every step up in size found something that the previous one had hidden. All runs used cloud VMs whose traffic passes
through a user-space tunnel. A one-core worker carries about 3,500 packets/s each way, and speeds differ by a factor of
two or more between VMs. Each row is one run.

| machines | commit | load | outcome |
|---|---|---|---|
| 26 | bf87ea0 | 40,000 subscribers, 25,500 deliveries/s | Failovers fed an overload; see [subscriber-overload](subscriber-overload.md). The sentinel spent its budget on honest relays and never reached 4 of 6 droppers. |
| 20, with faults | 92fb808 | 8,850 subscribers, 53,500 deliveries/s, 70 ms between sites | No violation of the ledger's promises; see below. |
| 108 | a650050 | 200,000 subscribers, 27,800 deliveries/s, 720 s | Set-up 58 s, workers at 48% CPU, 23 of 30 droppers ejected, 50 of 16.5 million messages missed. |
| 270 | 0daae21 | 520,000 subscribers | Set-up never finished: an issuer collapsed. |
| 270 | 0daae21 with paced ticket requests | the same | Set-up 64 s. |
| 1,000 | 01e1753 | 2 million subscribers | Abandoned in set-up. |
| 903 | 01e1753 | the same | [Benchmarks](first-release-figures.md#full-scale). |

## Faults on 20 machines
`external-faults.toml` with `--tolerate-faults`, for 12 epochs of 45 s. The faults, in order: power loss on two ledger
nodes; power loss on all five; a two-way and then a one-way partition of 50 s each, both across an epoch's end; a disk
rolled back by 200 s, with the leader killed 70 ms after its restart; a ledger machine destroyed and replaced; 15 s
pauses of a ledger machine and of a worker.

All 12 epochs settled, the slowest in 265 ms, the export verified, and no honest relay was ejected or slashed. That
mode reports the following as warnings, because its model does not know of outside faults:

- 85,692 of 28.9 million deliveries were missing, 3,792 of them between two that arrived. The gaps that were examined
  followed the partitions and outlasted the 60 s of history, which has since been lengthened.
- Two of four droppers were not ejected, and one took 161 s against a limit of 135 s. The sentinel's triage was
  rewritten afterwards.

The same faults at 7382949, after those two changes, again gave no violation: 12 epochs settled, the slowest in 177 ms,
and all four droppers were ejected within 36 s. No message was skipped between two that arrived. 72,573 of 28.9 million
were still missing at the ends of subscriptions, presumably of those that were planned to end during a partition. The
lowest honest pay ratio was 0.885; the partitions and the pause took about a fifth of the run.

## The issuer's collapse
One two-core VM hosted three issuer shards and was a little too slow for the connection rate. Each client sent every
waiting subscription's request at once, so the queue lived in the issuer: 1.3 to 1.8 GiB a process. Answers came after
the 15 s timeout, the clients asked again, and one worker's count stood at 1,587 of 2,001 subscriptions for 90 s.

A limit in the server cannot fix this, because here a refusal costs nearly as many packets as a ticket. A client now has
at most four requests in flight to one issuer, and the timeout starts when a request is sent. On the same VMs set-up
then took 64 s, and the slow issuer's processes stayed under 240 MiB. Subscribers that each have their own client rely on
backoff alone, and have not been tested at this scale.

## The first attempt on 1,000 machines
The plan was three whole epochs, so that the three-epoch promises could be judged. Two guesses were wrong.

- Copying the 35 MB binary to 1,000 machines took almost 5 minutes. It had taken under 30 s for 278.
- At 270 machines the median worker used 55% of its core, and that seemed enough room. At 1,000, where each worker has
  tunnels to every other, 79 to 97 machines stopped answering many of their peers (their CPU use was not read). After 128 s only 784 machines
  were ready, and the count was barely rising.

The rented time no longer covered three epochs and an export. The run was restarted with the same population on the 903
machines that had kept up, and with 570 s less traffic. A larger margin, such as two cores for each worker, would have
halved the time that the same budget buys.

## What the full run leaves open
- Random 10% droppers took a median of 339 s, against 133 s in the virtual-time trials of 60 droppers. This run had five
  times the droppers, 15 sentinel shards, and two sponsor hosts that were unresponsive at the start; their separate effects are unknown.
- Loss reports were 1.0 million of 5.2 million audit messages, and ticket requests 0.5 million. With 20 issuer shards a
  batch of tickets covered about two samples, so sharding undid most of the batching.
- Past their ceiling the workers delivered less, not the same: 910,000/s at ten times the load and 372,000/s at fifty.
  [subscriber-overload](subscriber-overload.md#goodput-past-the-ceiling) has the later work on this.

## The reference scenario missed
At 8e7e9d0, on a loaded 32-core machine, `reference.toml` ejected one `on_off` dropper after 203 s, against a limit of
135 s. The sentinel's first audit of it ended clean after 22 samples in 1.9 s, which fits inside one of that dropper's
12 s clean periods, and the next audit that it logged ended 169 s later. An early clean stop that must span more than one
such period is untried. [Later runs](single-machine-runs.md) follow the rework of the sentinel.

## Version 2 with 600 s epochs

`load-change-100.toml` needs about 180 cores. `load-change-one-machine.toml` has the same 600 relays, 200,000 subscribers and 30
droppers, with a threefold rise in load in place of a thirtyfold one, and ran twice on one VM of 26 cores. Two droppers serve every
auditor and cannot be ejected. It used 16 to 18 cores at the base load, against a planned 6.5.

| | 86714cd | 35abc49 | trials at 35abc49, 12 runs |
|---|---|---|---|
| Ejected | 22 | 23 | |
| Median of all, s | 289 | 489 | |
| `audit_aware` 10%, s | 153 to 297 | 305 to 601, median 473 | median 247 |
| `audit_aware` 100%, s | 173, 175 | 141, 299 | median 99 |
| Honest ejections | 0 | 0 | 0 |

The first run delivered all 105,710,865 owed messages, with audit messages at 0.62%. It exits with 1 for `on_off`, `late`,
`hot_streams`, `old_subscriptions` and `declared_gaps`, and for a fault in the judge's check of deductions. The second machine was
released about a minute after the traffic ended, while the export was still being checked, so only its timeline survives.

The policy was tuned in virtual time between the two runs, and real processes became slower. Both runs spent up to 5% of deliveries on
the audit in their first 30 s.

## Why real processes were slower than the trials

`agreement-600.toml` (120 relays, 600 s epochs, under 3 cores) reproduced it. A temporary trace in the sentinel's core logged every report,
sample and record, in both drivers. The first guess was that the driver lost reports or samples. It did not.

| One sentinel, first policy | real, first 270 s | trials, 420 s |
|---|---|---|
| Reports about each dropper | 38 to 55 | 23 to 48, until its record |
| Sum of their shares | 4.7 to 10.0 | 0.24 to 0.42 |
| Reports in the first 60 s | 383 | 34 (second policy) |
| Messages spent on honest relays | 14,142 | 4,039 |
| Bucket after 30 s, from 0.80 | 0.19 | 0.77 |

1. **Report rights overstated their shares.** Each of ten issuers divided by the load that it had seen so far. The shares were first
   computed by the receiver instead, which left the bucket at 0.62 after 30 s, and then replaced by a count of reports.
2. **The trials' liars were too kind.** They spread their first reports over two epochs, and real ones report within a tenth of one.
   With that changed, honest relays cost 12,175 messages in the trials (717 before) and 11,926 on real processes. These two causes were the 5%.
3. **Small sentinel shards.** In the trials, four shards of 30 relays took a median of 303 s against 258 s for one.
4. **Reports were discarded while an auditor had no budget,** which it lacks until traffic is reported, and a subscriber does not
   report again for two epochs. This was found by reading; they now wait in a queue. They then arrive together, which overstates their rate.

| Median delay | real, one run | trials |
|---|---|---|
| 10%, before | over 340 s: 2 of 5 ejected | 258 s |
| 100%, before | 254 s | 67 s |
| 10%, after | 376 s: 310, 334, 376, 456 and over 468 | 371 s, 24 runs |
| 100%, after | 101 s | 100 s |

The policy and the budget changed between "before" and "after", and the trials became slower through cause 2. Five droppers bound the
agreement only loosely. One difference remains unexplained: honest relays cost 23,129 messages in the last real run, and 15,395 to 17,613 in five trials.

### Sentinel shards

| option | result |
|---|---|
| Every listed sentinel is a shard | The slowdown above, and a failed shard's relays go unaudited. |
| One sentinel audits, the rest are standbys (4d46876) | Fastest, but at full scale it held 23,043 samples open with 60 droppers. Scaled from 770 at 120 relays, 300 droppers need 38,000. |
| Shards that exchange their spending | Not built: it needs a protocol of its own, whose messages count toward the 1%. |
| One shard for every 1,024 relays, with failover | Chosen. At full scale, six shards took 171 / 295 s (p50 / p99) against 169 / 244 s for one, in 180 trials each; the p99 intervals overlap. |

A standby needs no election. It hands each report to the sentinel that precedes it, and audits only what that one does not take.

## Processor time

The plan estimated 6.5 cores where 16 to 18 were used. It charged each delivery alike, but the subscribers of one process share a signature
check, and on quiet streams they have nobody to share it with. It now counts heartbeats and unshared frames. The two costs are fitted to these
same three runs, so this is no validation.

| scenario | used | old estimate | new |
|---|---|---|---|
| `agreement-600` | 2.4 | 1.3 | 2.4 |
| `honest-outages` | 6.5 | 4.6 | 7.2 |
| `load-change-one-machine` | 16 to 18 | 6.5 | 16.3 |

On an oversubscribed machine the reference scenario fell from 85,000 to 2,500 deliveries/s. Its 182 relay processes kept about 4 cores and its six
subscriber processes got 1.1, because the scheduler is fair to threads. The late subscribers opened backup links, which gave the relays more to do.
Relays now run at a lower priority. For 30 s of `cartel-hot-streams` confined to three cores, one run each:

| | owed messages missed | p50 latency |
|---|---|---|
| Equal priority | 382,634 of 1,127,715 | 25.8 s |
| Relays lowered | 151 of 1,147,751 | 1.9 s |

## A fiftieth of full scale on three machines

`load-change-small.toml` at 3d368e3 exited with 0 on three VMs of 4 cores, at 44% CPU. Its five 10% droppers took 131, 147, 212, 230
and 277 s, against a median of 153 s and a p99 of 489 s in 40 runs of the trials. The two that started first were the fastest, and
the delay rose with the start time. That fits a bucket that the earlier convictions had drained, but its fill was not recorded. No
dropper was slashed, because each served the jurors. Five droppers cannot show or refute an agreement within 25%.

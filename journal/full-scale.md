# The main job at full scale

[where-the-time-goes](where-the-time-goes.md) has the first run, of one epoch. This file has the runs of three epochs, with every fault.

## The questions for a cluster
1. Does a tenth of the network keep its promises through the partition, the loss of a tenth of the machines and of half of the issuers? With 200,000 separate devices it
   needs about 19 cores that nothing else uses, for 35 minutes, and its answer decides whether the full size is worth its cost.
2. Do joins by datagram carry a tenth of the devices through one issuer host, at once and within 60 s? Only the cluster has the link that collapsed. And how many
   workers does the storm of dials after a publisher's loss need?
3. Does the full size keep every promise for three epochs, and how long does an ejection take? A tenth on 14 workers missed messages under the faults, and on 18 did not, so it gets 180.
4. Do 500,000 devices join one stream within 60 s, and does a tenth of the network deliver all of the `published` load? The first needs 85 GB, and the second about 1.7 million packets a second.
5. Why do droppers with path faults stay, why is a publisher slow to restart, and where does the CPU time go when packets cross real links? A tenth showed all three, and one busy machine none. It runs with profiles,
   and with four more of those droppers in place of random ones.
6. Do [longer timeouts after slow answers](crowded-hosts.md) end the collapse of one stream's crowd? One machine reproduced a limit of packets, but the hosts had run out of CPU time. 18 workers with 12,500 devices each answer that,
   with the old code as the control.
7. Do the changed publisher, subscriber, link test and receipts hold under the faults, before the full size is paid for? A tenth, with the faults within 540 s.
8. With [the changed audit](trials-and-machines.md), does the full size keep every promise? The same machines then repeat the two runs beyond the brief, so that all figures are of one commit.
9. That run overloaded the counter with the first epoch's receipts, and joins waited meanwhile. Does sending them through the grant's issuer again end both? One host takes the receipts of the whole network, so only the full size shows it. The first 780 s suffice.
10. Do rules 5, the repaired tickets and the fixes of last values, receipts and addresses keep every promise across real links? None has run between machines, where `ws://` is unauthenticated and packets cost most. A tenth for three epochs on 22 machines, which is also the control for the next question.
11. What do the sequential search and the budgets for dials change in that same run?

## Every attempt
All are single runs on VMs of 4 cores. [The benchmarks](../docs/benchmarks.md#the-main-job) have the results of those at a050a4fd.

| Commit | Machines | Run | Outcome |
|---|---|---|---|
| 6722aede | 18, of them 14 workers | A tenth, three epochs | 2,149 of 55 million messages missed: 1,900 at a publisher's slow restart, and the rest mostly by joins that took 30 to 85 s. All workers were saturated for 70 s after each loss of publishers. 3 of 15 droppers overdue. |
| c100fc91 | 20, one issuer host | 200,000 joins within 60 s; at once | 62 s, against 114 s by TLS. At once p50 43 s, p99 101 s and the last 156 s, where TLS had stalled for 180 s. |
| c100fc91 | The same | The faults, in 380 s | Void. I started it while the previous ledger still ran, and the issuers' host exited. It did show that 200,000 devices send refusing issuers 48,000 datagrams and as many SYNs a second, for ever. |
| 016eadc9 | The same, 18 workers | The faults, in 380 s | All 10.8 million messages arrived. |
| 0c26f1fd | The same | At once | p50 42 s, p99 79 s, the last 124 s. |
| b592e3c0 | 196 | Full size, three epochs | Below. Of 202 machines I left out the 6 with the most stolen time, and gave the ledger and the issuers ones with none; during the run those lost 13 to 18% anyway. |
| 0faadd22 | 145 | A tenth at the `published` load | Every message arrived. I collected the results 25 s early, so the report lists the machines as unfinished. |
| 0faadd22 | 45 | 500,000 devices, one stream | They joined in 58 s, and then the workers collapsed. |
| 77964582 | 22 | A tenth, three epochs, more path faults | 6 of 15 visible droppers ejected, and 1,906 messages missed. It showed [what the trials lacked](trials-and-machines.md), and [why a publisher starts slowly](publisher-start.md). |
| d55758c0; 77964582 | The same | 225,000 devices, one stream | Both delivered everything, with a p99 of 0.8 s. The control did not collapse, so this size proved nothing. |
| 1f244bac | 46 | 500,000 devices, one stream | All messages arrived, but with a median of 15 s. |
| f93c493d | 22 | A tenth, the faults in 540 s | 8 of 15 million messages lay in reported gaps of one stream, which then had no reachable honest relay. The judge excused only 3. No slow restart, and no honest relay in maintenance. |
| a050a4fd | 196 | Full size, three epochs | [Below](#the-second-run-of-three-epochs). Of 200 machines I left out the 4 with the most stolen time. |
| a050a4fd | 145 and 46 of those, at once | The `published` load; 500,000 devices | Both exit with 0. The crowd never became congested. Whether the narrower search or quieter machines did that is not known. |
| 47aab58d | The same 196 | Full size, the first 780 s, without the later faults | 464 of 237 million messages missed, 459 of them excused, so it exits with 1. The settlement took 1,438 ms; not traced. |
| 113acf67 | 22 | A tenth, three epochs, rules 5 | [Below](#a-tenth-before-and-after-the-search-and-the-budgets). It exits with 1. |
| b8fdc1bc | 22 | The same, with the sequential search and the budgets | It exits with 0. |

## Where the time went
Seconds from the stage's start, in the full run at b592e3c0. The columns and limits are those of [where-the-time-goes](where-the-time-goes.md#the-table), whose figure is in parentheses.

| Stage | Limit | Half | 90% | Last | Machines | Computing | Sending | Disk | Stolen | Idle | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Start 6,000 relays | 2 | 10.8 | 11.2 | 11.9 (12.2) | Ledger | 25% | 27% | 0% | 11% | 37% | No tail |
| Stake them | 0.5 | 3.8 | 4.4 | 4.7 (3.9) | Ledger | 29% | 21% | 1% | 9% | 40% | No tail |
| Create and assign the streams | 1 | 19.0 | 19.2 | 19.6 (25.1) | Ledger | 25% | 23% | 0% | 10% | 42% | No tail; 40 serial transactions |
| Start publishers and issuers | 1 | 1.9 | 3.2 | 9.1 (13.3) | Ledger | 38% | 27% | 1% | 10% | 24% | A worker with 71% stolen |
| Connect 2 million devices | 60 | 62.3 | 64.1 | 69.2 (never) | Issuers | 30% | 27% | 0% | 12% | 31% | The same worker |
| Carry the traffic | 32 cores | | | 188 cores (180), with the faults | Workers | 18% | 26% | 0% | 15% | 42% | |
| Eject a random 10% dropper | 94 | 218 | 290 | 378 (395) | Issuers | 11% | 12% | 0% | 13% | 64% | The audit's budget; not traced for each |
| Eject a dropper with path faults | About 700 | | | Most never | | | | | | | See below |
| Settle an epoch | 0.07 | 0.64 | | 0.73 (0.68) | Ledger | 10% | 15% | 1% | 18% | 56% | Not split |
| Export, check and verify | 1 | | | 62 (over 270) | Ledger | 14% | 17% | 0% | 22% | 47% | 22 s of reads, 25 s of statements, 16 s of verification |

**The traffic is no cheaper than before: 1,603 deliveries for each CPU-second, against 1,703.** This run has three more faults, the relays' samples of themselves (7 cores), and twice the stolen time or more, and both include the simulator's
timers for the delay between sites. In the 20 s before the traffic, devices used 112 cores and relays 39. The gains that one machine shows did not show here, and no profile explains that yet.

## What the full run found
1. **A former counter displaced the real claims.** During the partition an issuer on the small side counted for 70 s. For epoch 2 it submitted 27 claims, two seconds before the real counter's 5,085, and the ledger applies the first
   batch of each ID. So relays that served only auditors kept all of that epoch's pay. A former counter now waits a quarter of an epoch. Adding the two counters' claims would be better, but an account could then withhold its limit twice.
2. **The trials are too hopeful about droppers with path faults:** 78% against 96%. For random droppers they agree within 20% (p50 218 s against 183). From the export, of the 34 that stayed:

   | Droppers | What happened |
   |---|---|
   | 14 | No sentinel ever accused them. Most are `on_off`, selective, or drop in runs, with 10 to 40 deliveries a second. |
   | 10 | Accused by 604 s, but their first jury was drawn only after 930 s, and so met the outage at 1,258 s. |
   | 10 | They had a jury early, or were accused late. The partition or the outage voided a confirmation, or a jury acquitted. |

   The whole run drew only 25 screenings and 212 juries. The likely cause of the late juries is a pool that real traffic drains faster: receipts took 15% of the audit's messages, and reports and calls 11%. The trials also omit the loss of publishers and
   issuers. Neither is shown; comparing the two by kind of message comes next.
3. **A restarted publisher needs 5 to 8 s** when a tenth of the relays restart with it. Its log says that the ledger had not registered the run for 5 s. It [waited behind its own handshakes](publisher-start.md).
4. **The loss of a publisher makes each subscriber dial every relay of its stream,** since one of them might have the messages. A tenth of the publishers caused 10,000 handshakes a second in a tenth of the network. Real devices have their own processors; the
   simulator's share them, so joins waited.
5. **22 relays, 16 of them honest, entered maintenance** on five machines, 13 on one. Their test measured 6% of retransmissions. A path that stalls [reproduces that](bugs/fixed/delay-starts-automatic-maintenance.md).
6. **Two records waited 259 s** behind a follow-up jury. The court does that on purpose, for a record that cannot eject; the simulator's judge counts it.
7. **One stream with 500,000 devices did not recover from its own lateness.** Each message wakes 12,500 devices on a worker at once. The run's 100,000 deliveries a second should take 60 of the 160 cores. Instead the workers made 20,000 handshakes
   a second, and 13 juries were drawn against honest relays, none of which was ejected within the 120 s. It needs a reproduction on one machine.

## The judge of missing messages
It counted every missing message, although P9 permits a gap while no reachable relay is honest. It now excuses those, and counts a skip without a gap as a violation of its own. My first version took the schedule for what was
published, and reported 266,742 silent skips under overload, where the load generator leaves messages out. A review had predicted that. Payloads now carry a count.

Wrong guesses: that the slow joins came from the issuers' queues, or from a gate that a process's devices share. The workers' own progress lines showed that they were saturated.

## The second run of three epochs
At a050a4fd, with b592e3c0's figure in parentheses.

| Stage | Limit | Half | 90% | Last | Machines | Computing | Sending | Disk | Stolen | Idle | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Start 6,000 relays | 2 | 10.6 | 11.0 | 11.1 (11.9) | Ledger | 22% | 26% | 0% | 8% | 43% | No tail |
| Stake them | 0.5 | 2.4 | 2.7 | 3.0 (4.7) | Ledger | 37% | 27% | 1% | 8% | 27% | No tail |
| Create and assign the streams | 1 | 15.1 | 15.4 | 15.8 (19.6) | Ledger | 23% | 22% | 0% | 8% | 47% | No tail |
| Start publishers and issuers | 1 | 0.9 | 1.4 | 8.3 (9.1) | Ledger | 41% | 28% | 0% | 7% | 24% | An issuer host with 30% stolen |
| Connect 2 million devices | 60 | 63.0 | 65.2 | 68.2 (69.2) | Issuers | 24% | 25% | 0% | 17% | 33% | A worker with 44% stolen |
| Carry the traffic | 32 cores | | | 160 cores (188) | Workers | 15% | 24% | 0% | 10% | 50% | |
| Eject a random 10% dropper | 94 | 247 | 331 | 509 (378) | Issuers | 10% | 10% | 0% | 11% | 69% | Three took about 500 s; not traced |
| Eject any visible dropper | About 700 | 266 | | 16 never (32) | | | | | | | See below |
| Settle an epoch | 0.07 | 0.51 | | 0.57 (0.73) | Ledger | 10% | 15% | 0% | 6% | 69% | Not split |
| Export, check and verify | 1 | | | 60 (62) | Ledger | 13% | 15% | 0% | 5% | 68% | 19 s of verification |

Devices take 103 of the 160 cores, and relays 40. A profile of one worker had 27% of the subscribers' time in Go's scheduler, and 13% in signatures. The tunnel took another third on top.

1. **Receipts sent straight to the counter made things worse.** They were meant to halve their messages. After the first epoch the counter's host was saturated, with up to 41% stolen. Receipts were 840,000 messages in five minutes, against 115,000 after the second epoch, and
   1.12 million in all, against 782,000 before. Joins that began at about 690 s waited for up to three minutes; their path to that overload is inferred from the time. The design's review had named this risk, and a tenth of the size could not show it. 47aab58d removes it; 7fbc2c03 has it.
   Without it, the first 780 s had 294,000 receipts after the epoch's end, which were over by 760 s, and later joins had a p99 of 0.7 s. The counter's host again lost up to 48% to other guests. In the same span the earlier run had missed about 8,500 messages,
   and this one 464. By that difference three epochs would be near 0.95%, which is an estimate.
2. **133 of 149 visible droppers had their outcome,** against 116 of 148 by [a slightly different judge](trials-and-machines.md#the-judges). The trials say 97%. Of the 16:

   | Droppers | What happened |
   |---|---|
   | 7 | Late, or silent for some subscribers. A first jury sat by 490 s, and one to three follow-up juries did not eject. |
   | 4 | They skip in runs, or on old subscriptions, and got no jury. Two were never accused. |
   | 2 | Silent on old subscriptions. Their first jury sat for 750 to 900 s, and confirmed nothing. |
   | 3 | They close subscriptions with old keys, and so failed 95% of their deliveries. Their juries had 48 messages a seat, and most seats abstained. In the earlier run two of three such relays were ejected. |

3. **Random droppers took longer:** p50 247 s against 218, and the slowest 509 s against 378. No dropper was slashed in either run.
4. The slow restart, the false maintenance and the former counter's claims did not recur.

## A tenth, before and after the search and the budgets
`scenarios/full-tenth.toml`, unchanged, on 18 workers, two ledger hosts and two hosts of five issuers each. Each column is one run on its own VMs, and each took 54 core-hours. The seed fixes the workload, but not the relays' IDs or their assignment.

| | [113acf67](reports/tenth-113acf67.json) | [b8fdc1bc](reports/tenth-b8fdc1bc.json) |
|---|---|---|
| Violations | 5 | None |
| Visible droppers ejected within 1,800 s | 12 of 15 | 15 of 15 |
| Random 10% skippers, of eight: median, slowest | 242 s, 327 s | 243 s, 290 s |
| Audit messages in the worst three epochs | 0.91% | 0.85% |
| Owed messages missing, of 57 million | 162, of which 159 had no reachable honest relay | 0 |
| Honest relays ejected, or in maintenance; lowest pay | 0; 99.87% | 0; 99.95% |
| Slowest settlement | 577 ms | 641 ms |
| p99 stall after a kill; after a pause | 4.3 s; 38 s | **8.7 s**; 40 s |
| Deliveries for each CPU-second | 1,832 | 1,848 |

Fifteen droppers cannot show 99%: at the 92% that the trials give this scenario, all fifteen are ejected in three runs of ten. The stall after a kill doubled. That fault also ends a tenth of the publishers, and
[an empty recovery budget delays a failover](bugs/empty-budget-delays-failover.md), but I did not trace it. The second run precedes the juries that slash, which add about 50 s.

| Dropper that stayed in the first run | What happened |
|---|---|
| Skips in periods, 12% | Accused only of path faults, at 942 s, after 1,182 samples. It got no jury. |
| Silent on old subscriptions, 21% | Accused at 1,740 s, after 1,275 samples. |
| Silent on its busiest streams, 87% | Its first jury sat at 1,084 s, and the third ejected it 11 s late. |
| Skips for some subscribers, and serves auditors | It kept all its pay, as in [confined-loss-stays-paid](bugs/confined-loss-stays-paid.md). |

The first run's three unexcused messages were not traced, because I fetched only the counts of the subscribers' warnings.

Where the time went in the second run, in the columns of [the first table](#where-the-time-went):

| Stage | Limit | Half | 90% | Last | Machines | Computing | Sending | Disk | Stolen | Idle | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Start 600 relays | Under 1 | 7.4 | 7.6 | 7.6 | Ledger | 15% | 17% | 1% | 6% | 62% | No tail |
| Connect 200,000 devices | 60 | 65.0 | 67.0 | 67.5 | Workers | 25% | 28% | 0% | 3% | 44% | Not traced |
| Carry the traffic | 3.2 cores | | | 15.9 cores | Workers | 15% | 20% | 0% | 3% | 62% | Devices take 9.4 cores, and relays 4.1 |
| Eject a random 10% dropper | 94 | 243 | 290 | 290 | Issuers | 6% | 7% | 0% | 2% | 86% | They wait for samples, not for a processor |
| Eject a dropper with path faults | About 700 | 1,112 | 1,374 | 1,374 | | | | | | | The second confirmation |
| Settle an epoch | 0.07 | 0.24 | | 0.64 | Ledger | 6% | 9% | 0% | 10% | 74% | The leader's crash |

A delivery took 49 ms at the median and 346 ms at p99; a later join 228 ms and 3.2 s.

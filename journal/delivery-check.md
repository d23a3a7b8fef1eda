# What the delivery fixes cost, and how they were checked

## Cost
The second release (a889453) against 3fe609a, on an idle 32-core AMD EPYC, in four alternating runs. No message was lost in any.

```sh
bin/bench-peers --only relay --runs 1 --relay-systems streamjury --relay-cases many --relay-step-time 1s
bin/bench-failover --runs 1 --faults kill,freeze --phase-time 3s
bin/bench-failover --runs 1 --faults freeze --phase-time 3s --subscribers 500 --rate 250000 --library-cores 16
```

| measure | before | after |
|---|---|---|
| Relay, deliveries/s at p99 ≤ 10 ms | 112,450; 94,150; 94,850; 79,150 | 106,000; 103,250; 107,750; 105,200 |
| Relay at 4,350 deliveries/s: p50, ms | 0.83; 0.74; 0.78; 0.87 | 0.79; 0.88; 0.83; 0.88 |
| Its p99, ms | 2.2; 1.7; 1.9; 2.0 | 4.3; 2.6; 2.7; 2.1 |
| Libraries with 5,000 subscriptions, µs a delivery, before a kill | 33.0; 29.9; 30.3; 27.2 | 31.9; 33.5; 31.5; 29.9 |
| Their p99 then, ms | 14.6; 14.4; 10.9; 17.1 | 20.4; 33.4; 27.6; 22.2 |
| Their p99 before a freeze, under the same load, ms | 22.9; 26.7; 19.6; 16.8 | 13.1; 30.9; 15.6; 27.8 |
| KiB a subscription | 38.5 to 38.8 | 39.7 to 40.1 |
| Stall after a kill, p99, ms | 226; 194; 244; 199 | 226; 246; 227; 236 |
| Stall after a freeze at 50,000 distinct messages/s, p99, ms | 840; 813; 818; 810 | 834; 830; 821; 814 |

Throughput is within the earlier range. A subscription takes 3% more memory. The relay's p99 at a light load is about 0.6 ms higher, and the
libraries' is higher in one of two measurements of the same load; neither cause was traced. The last row also shows that the stall of a client of over
20,000 messages/s, which [failover-stall](failover-stall.md) predicted for the first release, does not occur.

With 5,000 subscriptions, a freeze stalled over 1% of the affected ones for 31 s in all four runs, and in one of four before. That led to
[freeze-after-burst-stalls](bugs/fixed/freeze-after-burst-stalls.md). In five more runs of each, after that fix, the p99 was 1.5 to 2.0 s in all, and over 30 s in three
of the second release. In two of the five, under 1% still stalled for 31 s, which that entry traces to a second cause.

The later fixes were measured at 1a0ae0cf, in three alternating runs of the first command and of the second with `--faults kill`. No message was lost.

| measure | a889453 | 1a0ae0cf |
|---|---|---|
| Relay, deliveries/s at p99 ≤ 10 ms | 85,900; 71,700; 103,150 | 67,400; 94,600; 80,800 |
| Stall after a kill, p99, ms | 261; 210; 191 | 288; 208; 207 |
| p99 of the subscriptions that the kill did not affect, ms | 26.4; 25.4; 23.3 | 31.0; 29.7; 26.3 |

The first two medians are within the earlier range, so these runs cannot show a loss of under about a fifth. The last row is about 4 ms higher, which was not traced.

## The property test
`test/datapath/random_history_test.go` draws starts, standbys, replaced publisher and service keys, moves, restarts of relays and issuers, cuts
and closes. With the second release's code, 3 of the 12 default seeds lose a confirmed message without a gap. It also replaces relays during
partitions; see [move-during-partition-revives-run](bugs/fixed/move-during-partition-revives-run.md).

## Real processes under load
Each run had 180 s of random faults, on a new seed and an overloaded machine: killed, paused and cut relays, publishers, subscribers, issuers and
ledger nodes, standbys, and replaced keys. Each subscriber's record was compared with what the publishers had confirmed.

| programs | faults | deliveries | result |
|---|---|---|---|
| Current, epochs of 60 s | 115 | 116,408 | No violation |
| Current, epochs of 10 minutes | 120 | 119,670 | One reported gap of 10 messages, for a subscriber that resumed below two replacements of the publisher key |
| Current, four subscriptions in Chromium and one over WebSocket | 15 | 130,040 | No violation, and no gap |
| Each relay, issuer, publisher and subscriber of either release, drawn at each start | 130 | 130,482 | No violation |
| Publishers and subscribers of the second release | 123 | 119,797 | No violation |
| Relays and the issuer of the second release | 123 | 108,859 | No violation |

At cfe2ac4d an independent test ran 11 seeds with 835 faults and 840,717 deliveries to Go and Chromium subscribers, without a violation. Eight of the seeds were new.
The other three had shown [earlier-run-fills-send-window](bugs/fixed/earlier-run-fills-send-window.md). It checked that each absent message lay in a reported gap, but not that each gap was unavoidable.

A one-way partition that drops packets, and leaves a publisher and 12 subscribers with 4 of 20 relays, stalled them for at most 2.8 s. The 48 s in
[recovery-congestion](recovery-congestion.md) came from the simulator's model, and did not occur on real TCP.

## Earlier reports that stay unexplained
The records of four earlier reports were not kept, so none could be traced: one silently missed message ([head-proofs](head-proofs.md)), five
reports on a killed publisher's last line, a possible gap 6 s after a restore, and the deductions of one run ([robustness-check](robustness-check.md)).
The runs above showed no silent loss, but had no restore and checked no pay.

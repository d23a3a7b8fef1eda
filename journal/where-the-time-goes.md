# Where the time goes at full scale

## The question for a cluster
One machine of 32 cores holds a tenth of the network, with one issuer's share of the joins and a ledger that serves 600 relays. It cannot show whether 2 million
separate devices connect through ten issuers and one counter, what 6,000 relays cost the ledger, or which role limits the whole. A tenth on ten machines
comes first, to check the measurements and to size the full cluster.

## The run
`scenarios/full.toml` at 12064e4c, cut to 630 s of traffic and with `arrival_s = 240`: 6,000 relays, 40,000 streams, 2,000,500 separate devices, 305,000 deliveries a second,
300 droppers, the flag storm, churn, and the leader's crash at the epoch's end. It is the full size, but one epoch of three, and one run. The report is
[reports/full-scale-one-epoch.json](reports/full-scale-one-epoch.json).

```sh
streamjury-sim run full.toml --hosts hosts.txt --index N --out results --data data --profile   # on every machine
streamjury-sim merge COLLECTED_RESULTS --out out/full                                          # prints the stages
```

The 160 cloud VMs had 4 cores each: a coordinator, 5 ledger hosts, 10 issuer hosts and 144 workers. A signature check took 58 to 90 µs on them. Their packets pass through a
user-space tunnel on the same cores, at about 50 µs each, so *sending* costs far more than on a real network card.

## The table
Times are seconds from the stage's start, which is when half of the machines had finished the one before. The shares are those of the machines that limit the stage, up to the 90%, from `/proc/stat`.
*Computing* is user time, *sending* is kernel time, and both include the tunnel's. The first four rows are from the first attempt, because its leftover packets disturbed the second's.

| Stage | Limit | Half | 90% | Last | Machines | Computing | Sending | Disk | Stolen | Idle | Waiting for | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Start 6,000 relays | 2 | 11.6 | 11.9 | 12.2 | Ledger | 26% | 30% | 0% | 8% | 37% | The ledger's first round, then 35,000 handshakes | No tail |
| Stake them | 0.5 | 3.5 | 3.8 | 3.9 | Ledger | 39% | 28% | 1% | 3% | 29% | Serial calls for each relay | No tail |
| Create and assign 40,000 streams | 1 | 24.7 | 24.9 | 25.1 | Ledger | 19% | 19% | 0% | 4% | 58% | One client's 80 serial transactions, then assignment; the split is not measured | No tail |
| Start publishers and issuers | 1 | 2.0 | 2.7 | 13.3 | Ledger | 44% | 30% | 0% | 6% | 19% | 40,000 run registrations, beside ten first views | Issuers, for their first view; one logged 9 s of waiting for two members to agree |
| Connect 2 million devices, arriving within 240 s | 240 | 241.9 | 242.2 | 243.0 | Issuers | 24% | 29% | 0% | 8% | 39% | Arrivals | No tail; two of the last three lost 20% to other guests |
| The same within 60 s | 60 | never | never | never | Issuers | 21% | 47% | 0% | 15% | 17% | Their links: 15% had joined after 107 s, and then nobody | Stopped; see below |
| Carry the traffic for 630 s | 32 cores | 180 cores, and 160 more for the tunnel | | | Workers | 22% | 34% | 0% | 3% | 41% | Messages | Three workers were over 90% busy before the start, none after |
| Eject a random 10% dropper that serves relays (56) | 94 | 258 | 348 | 395 | Issuers | 17% | 15% | 0% | 5% | 62% | Reports, samples and the 1% budget; no processor | Not traced for each dropper |
| Settle the epoch, with the leader's crash beside it | 0.07 | | | 0.68 | Ledger | 12% | 18% | 0% | 3% | 66% | The election and the beacon round; not split | |
| Drain the subscriptions | 0.1 | 37 | 66 | 67 | Workers | 6% | 12% | 0% | 3% | 79% | Heartbeats that expose silent droppers | Subscriptions that never got a message waited for the 66 s timeout |
| Export, and verify offline | 1 | | | 37 + 3.8 | Ledger | 14% | 18% | 0% | 3% | 64% | Serial reads of the final state | The simulator's check of the statements had not ended 230 s later |

| Request | Limit, ms | Typical | Slowest 1% |
|---|---|---|---|
| A delivery, from `Publish` to the application | 35 for one crossing between sites | 47 | 162 |
| A join in the set-up; later | 140 to 420: six round trips, of which some cross sites | 259; 247 | 6,783; 700 |
| The first message after a relay was killed | 210: three round trips | | 725 |

The 90% of the ejections is that of all 62 `audit_aware` droppers, six of which dropped everything.

### How the limits are counted
- **Relays' start:** 35,000 handshakes at 1 ms on the ledger's 20 cores. **Staking:** 12,000 transactions, which each node checks at 58 µs on 4 cores, and five round trips.
  **Streams, publishers, export:** 25 MB or less through one link of 25 MB/s.
- **Joins:** the arrival time, as long as ten hosts keep up. At best a TLS join costs them 0.2 ms of cryptography and 10 packets, so 2 million take 35 s on their 40 cores. As built it costs 1.4 ms and
  21.5 packets, which is 147 s at 85% use.
- **Traffic:** each device wakes (25 µs) and checks a signature (61 µs) for each batch, which is 26 cores. The relays' writes and checks are 5.3, and the publishers' 0.5. Measured: devices 117, relays 42,
  publishers 8.5, issuers and sentinels 8.5, ledger 3.2. That is 5.6 times the limit. The workers sent 1.04 million packets a second, against 0.71 million for the batches and their TCP acknowledgements.
- **Ejection:** the floor of the trials' headline workload, from the samples that a proof needs at its rates. With 300 droppers at once the 1% raises it, by an amount that is not computed.
- **Settlement:** one round trip between sites.

## What the run found
| Promise | Result |
|---|---|
| Honest relays | None ejected, slashed or suspended. The lowest pay ratio was 0.999. |
| Droppers | 92 of the 150 that an audit can see were out after 630 s of their 1,800. None of those was silent, late or refusing. |
| Messages | **704 of 191,143,950 were missed,** on six idle streams. By the export's routes, five of them had no honest relay, only colluders and droppers, where the promise is a reported gap, and each loss was in one. The sixth lost one message for one subscriber; it is inferred, not shown, that the simulator's lossy relay dropped the repair. The simulator's check does not exempt such streams, of which there were 41. |
| Juries in a flag storm | **Two of 93 sentinel records got no panel of their own, for 324 and 336 s;** the others waited 2 s. Both charged unavailability, and the export shows a jury already sitting on each case, which then acquitted. So the storm did not delay them. The simulator's check is unchanged, and counts this as a violation. |
| Audit traffic | 1.45% of these 630 s; the promise covers three epochs. |
| Export | The simulator reports it as unverified, because it was stopped first. `streamjury verify` accepted it afterwards. |

| Role | Processes | Cores each | Peak MiB, mean (maximum) | Packets a second that each host sent |
|---|---|---|---|---|
| Ledger node | 5 | 0.64 | 1,289 (1,806) | 3,900 |
| Issuer, seven with a sentinel | 10 | 0.85; the counter 1.5 | 1,544 (4,335) | 2,700 |
| Relay | 6,126 | 0.007 | 36 (99) | |
| Publisher of 267 streams | 150 | 0.057 | 131 (174) | |

## What to do first
1. **Joins are limited by packets, and collapse past that limit.** An issuer host took 40,000 packets a second, most of them for refusals, and its tunnel then queued more than the clients' 5 s.
   [overload-gate](overload-gate.md#a-crowd-that-saturates-the-link) has the steps so far.
2. **The machines mostly wait in the main job.** An ejection uses no processor to speak of, so only a change in how auditors spend their budget shortens it.
3. **Traffic is busy, not skewed.** No machine lags. In a device's profile the Go scheduler's wake-ups take 31%, more than the signatures' 27%. A relay's system calls take 24%, and its periodic
   checks of idle connections 15%. Both profiles are from a tenth of the size.

## Every attempt
| Machines | Set-up | Outcome |
|---|---|---|
| 10, a tenth of the size | 200,000 devices at once; ten issuers on one host, then one | Collapsed; four more attempts followed, in [overload-gate](overload-gate.md#a-crowd-that-saturates-the-link). |
| The same | Within 60 s | Stalled at 85%. Before the launch every billed subscription renewed each 2 minutes, only to learn the launch time, and renewals go first. The stream now carries that time. |
| 12, a tenth | Within 60 s, three issuer hosts | All joined in 65 s. 7 of 7.3 million messages were missed; their log lines were not kept. |
| 160 | Within 60 s | Collapsed at 15%, and was stopped 107 s after the first join. Two ledger nodes briefly lost contact with a majority as the publishers started. |
| 160 | Within 240 s | The run above. |
| 34, a tenth, at 4684e836: a join has 7 packets, and a refusal 5 | Within 60 s, one issuer host | All joined in 114 s (half of the machines 112, 90% 114), at 1,750 a second. The host spent 43% computing, 36% sending, 13% stolen and 7% idle, and took 27,000 packets a second. Each device was refused 1.7 times. |
| The same | At once | 2% had joined after 175 s, and 98% after 286 s, when the run was stopped. [The bug](bugs/sudden-crowd-stalls-joins.md) is open. |

Wrong guesses. That a tenth of the devices on one issuer host predicts ten hosts: with 144 peers in place of 8 the same load collapsed. That TCP's segment counter gives a host's packets: it counts the tunnel's too,
and showed 8.4 for each delivery where the interface had 3.4.

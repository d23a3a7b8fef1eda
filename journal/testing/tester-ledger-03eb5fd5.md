# Ledger, pay and juries at 03eb5fd5

Run each script from the root of a built checkout, as root, in its own network namespace. They need `go` and `nft`.
`distance.py` and `delay_proxy.go` delay TCP connections between sites. All runs shared 32 cores at a load average of 100 to 350.

## Finds

| Script | Promise | Cause |
|---|---|---|
| `sighting-backlog-delays-presence` | L34, L45 | A node submits its backlog of sightings serially, oldest first |
| `issuer-outage-stops-audit` | B3, B16, J8, A8 | Every sample needs an issuer's ticket |
| `issuer-outage-drops-receipts` | A12, B3 | A subscriber discards a receipt after four attempts |

Thirteen known scripts were run, and still fail: all eight of `record`, `settlement/rolling_restarts_leave_relays_unpaid`,
`settlement/unstarted_replacement_takes_fault_tolerance`, `relays/lost-machine-is-ejected`, `ledger/restart_with_dead_host_blocks` and
`court/silence-then-maintenance-is-paid`. Thirteen of 14 guards of fixed bugs hold; the other is the first lead.

## What held

| Test | Result |
|---|---|
| Books: two runs of 122 epochs, 6,000 streams, a budget, nodes with `GOMAXPROCS` 1, 4 and 7, and faults | 1,159,967 charges, 13,350 stream statements and 2,567 earnings agree with the export. Every deposit was refunded. One node had the race detector, and reported nothing |
| Droppers of 15% with a sentinel: outages of the ledger, issuer, jurors and publisher during the case | 6 of 6 ejected within 1.4 epochs, without the fault's time |
| Droppers of 20% without a sentinel: outages of the ledger, issuer and jurors, maintenance, leaving | 6 of 6 within 2.2 epochs |
| Closed ports among ten relays without a sentinel, with too little traffic (J9) | 3 of 3, in 2.5 to 3.9 epochs |
| The 29 honest relays of those three networks | None lost stake, membership or a deduction |
| An excused outage, and then a shared one in the follow-up window | No ejection in 3 rounds and 9 cases |
| Withholding over 47 epochs, through issuer restarts and ledger outages | Five honest relays lost nothing. Only issuer outages of `0.7 T` or more cancelled an epoch's burn |
| Keepalives at nodes that restart without a quorum | 4 of 4 networks: running relays paid in full, and 14 s unpaid for a stop of 15 s |
| 3 and 5 nodes at 300 ms, with 12 leader failures | Every epoch paid in full; a transfer took at most 5.7 s |

## The record of clients' requests

Six runs of `record/load.py`, seeds 101 to 106, cover every group of faults. One has a lossy restore, and one has five sites up to 280 ms apart.

- The 10 rows of D1 are the checker's error. A publisher that starts from cached routes maps a closed stream's ID to its successor, and the
  checker keeps the old ID. The successor's watchlists and earliest subscriptions got all 2,813 of those messages.
- The 2 of L13 are queries to a node with a full disk, which returned `unknown` with the write's error.
- The 41 of D24 are K36. The one outside its rows also began during a split.

Faults: publisher actions 190, relay 82, pub 78, ledger 60, issuer 30, sub 15, cli 5 

| Promise and check | Decided | Broken |
|---|---:|---:|
| A13 A16 J16 no deduction without downtime | 896 | 0 |
| B14 an ejection has a verdict | 84 | 0 |
| B17 settlement survives | 4,434 | 0 |
| B18 one payment for a relay and epoch | 70 | 0 |
| B19 charges within the deposit | 527 | 0 |
| B2 L30 each epoch settles once, in order | 70 | 0 |
| B20 L2 a minority answers nothing | 709 | 0 |
| B21 D33 D35 a confirmed message arrives within 12 s | 186,512 | 0 |
| D1 D11 D27 D28 D30 confirmed is delivered or in a gap | 1,591,970 | 10 |
| D1 once and in order | 1,585,484 | 0 |
| D10 D13 a possible gap has a cause | 1,738 | 0 |
| D12 only a later publisher supersedes | 42 | 0 |
| D17 a confirmed sequence number has one message | 183,993 | 0 |
| D17 a run's sequence numbers rise | 186,768 | 0 |
| D22 Close is bounded | 69 | 0 |
| D24 D25 a retained value is current | 2,090 | 0 |
| D24 D25 a retained value is current, behind a partition (K36) | 40 | 32 |
| D24 D26 a retained value is present | 178 | 0 |
| D24 D26 a retained value is present, behind a partition (K36) | 4 | 2 |
| D24 the last value is no older than a confirmed message | 513 | 1 |
| D24 the last value is no older than a confirmed message, behind a partition (K36) | 8 | 6 |
| D28 since starts at no earlier message | 300 | 0 |
| D29 a cursor file repeats only after a crash | 1,296 | 0 |
| D3 a delivery is a published message | 1,585,484 | 0 |
| D34 D38 only a closure ends a subscription | 76 | 0 |
| D39 O1 subscribe exits with 1 exactly after a gap | 14 | 0 |
| D6 nothing is confirmed without a majority | 328 | 0 |
| D7 G1 a refused message is not sent | 1,585,484 | 0 |
| D8 D22 a publisher exits after SIGTERM | 153 | 0 |
| J11 J13 excused outages cost no membership | 132 | 0 |
| L1 L13 an acknowledgement is in the history | 30,349 | 0 |
| L11 ledger time never goes back | 4,901 | 0 |
| L13 history query finds acknowledged data | 1,608 | 2 |
| L13 reads are linearizable | 30,239 | 0 |
| L13 writes are ordered by real time | 27,636 | 0 |
| L14 a repeat returns the first result | 9,304 | 0 |
| L14 applied at most once | 33,107 | 0 |
| L15 a rejected transaction is not applied | 3 | 0 |
| L15 rejection follows from the balance | 30,363 | 0 |
| L16 an earlier update undoes no later one | 488 | 0 |
| L2 L6 V14 every node recovers | 48 | 0 |
| L2 L8 a majority acknowledges within 6 s | 17 | 0 |
| L20 watch continues | 20 | 0 |
| L22 events once and in order | 55,303 | 0 |
| L22 watch never goes back | 6,551 | 0 |
| L28 a settlement pays out its charges | 64 | 0 |
| L28 movements equal the transactions | 36 | 0 |
| L28 no negative holding | 61,702 | 0 |
| L31 L32 O7 stopped time is not paid | 25 | 0 |
| L31 payments equal the shares | 70 | 0 |
| L31 shares add up; shortfall only when empty | 527 | 0 |
| L32 L34 L35 served time is paid | 25 | 0 |
| L32 L34 unpaid time is within the downtime | 812 | 0 |
| L38 refund within the deposit | 24 | 0 |
| L42 pay is held four epochs | 260 | 0 |
| L6 only a ledger node on a full disk exits | 9 | 0 |
| L9 a member is replaced | 2 | 0 |
| O1 O2 a request key applies once | 962 | 0 |
| O21 earnings equal the settlement | 2,115 | 0 |
| O22 O23 statement equals the final history | 4,911 | 0 |
| O30 SIGTERM gives exit code 0 | 22 | 0 |
| V1 V4 V5 verify accepts exports and proofs | 42 | 0 |
| V10 incremental backup | 23 | 0 |
| V2 V24 export's Merkle root | 6 | 0 |
| V6 L5 inclusion proof matches the export | 2,039 | 0 |
| V8 witness accepts | 5 | 0 |
| note: confirmed messages that were only in a gap | 13,707 | 0 |

**Not decided.** Scale (B1, B10, L47); cartels, storms and probabilities (B4, B7, B11 to B13, J2, J7, J18 to J22); the audit's budget and samples (A1, A3, A6, A9 to A11, A18, A19);
clones, lying members and wrong clocks (L3, L10, L12); limits (L23 to L27, L40); retention and upgrades (V15 to V23); tokens, browsers, NATS and MQTT.
No case opened in the record, so its runs decide no draw (J1, J3); `verify` accepted the exports of the three networks with droppers.

## Leads

- `verdicts/crashed-sentinel-stops-peer-audit` failed in one of three runs: a case opened, but ejected nobody in four epochs. Its logs were not kept.
- At 600 ms and `T` = 20 s, relays were still absent 30 s after the last fault, and underpaid. Slow disks should delay the backlog of sightings as distance does.
- Without a sentinel, in a network with too little traffic, a true flag expired without a panel in 2 of 3 cases, and cost its flagger a tenth of the deposit.
- A juror that has three clean samples when the issuer stops votes innocent (`selectLastBallot`; read).
- A ledger of this release and the previous one together was not run.

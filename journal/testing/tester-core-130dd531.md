# Ledger, pay, juries and upgrades at 130dd531

All runs used separate processes, on 32 shared cores at a load average of 40 to 150. Clocks were shifted in each process's vDSO (`clocks.py`); the programs were unchanged.

## Finds

| Script | Promise | Effect | Repeated |
|---|---|---|---|
| `catch-up-misdates-batches` | D2, D4, B21 | After a ledger outage of hours, confirmed messages are encrypted for past hours and lost; others are dated 12 hours early | 2 of 2 |
| `delayed-seal-pays-stopped-relay` | L32, L35 | The same clock pays a relay for 28 s of a stop of 90 s | 2 of 2 |
| `resumed-watchlist-forgets-closed-name` | D1, D30, D31 | A resumed wildcard skips a stream of a reused name without a gap | 2 of 2, and in the record |
| `wildcard-misses-stream-in-partition` | D1, D31 | A running wildcard never mentions a stream that lives while its issuers lack the ledger | 2 of 2 |
| `stale-route-gives-outdated-latest` | D24 | `--latest` prints a replaced value, and exits with 0 | 2 of 2, and in the record |
| `closure-in-partition-is-unpaid` | L35 | Closing the last stream in a partition pays 2 s of 50 s | 2 of 2 |

Each control held.

## Upgrades to rules 5

Eight relays, two issuers, three streams with publishers and one without, by the steps of the changelog. No relay had unpaid time or a case, and `verify` accepted each export.

| From | `T` | Variant | Sent | Lost | Possible gaps | Paid of offered |
|---|---|---|---:|---:|---:|---|
| 77964582 | 600 s | | 107,055 | 0 | 0 | 7,200,000 of 7,200,000 |
| 77964582 | 30 s | | 61,950 | 0 | 0 | 16,800,000 of 16,800,000 |
| 77964582 | 30 s | Five nodes, no wait between the steps | 18,655 | 0 | 0 | 9,600,000 of 9,600,000 |
| 77964582 | 30 s | All nodes killed for 12 s across the activation | 23,050 | 0 | 0 | 11,764,000 of 12,000,000 |
| befb9ec | 600 s | Pause of 8.1 s | 106,605 | 0 | 3 | 7,200,000 of 7,200,000 |
| befb9ec | 30 s | Pause of 6.0 s | 59,480 | 0 | 3 | 16,800,000 of 16,800,000 |
| befb9ec | 30 s | Five nodes, killed for 3 s across the activation; pause of 4.4 s | 22,385 | 0 | 3 | 12,000,000 of 12,000,000 |
| befb9ec | 30 s | All nodes killed for 12 s across the activation; pause of 5.4 s | 26,600 | 0 | 3 | 14,200,000 of 14,400,000 |

Both differences are the outage of the stream without a publisher, which L35 leaves unpaid; the other three streams paid in full. The possible gaps are the documented one for each stream (V23).
Two further upgrades from 77964582 ran under the record's load, one with faults of the ledger and subscribers, and lost no confirmed message and no pay.
In both, a witness of the fourth release exited at `activate-rules 5` with "first bad record". The upgrade steps do not say to upgrade witnesses first.

## What held

| Test | Result |
|---|---|
| A budget across midnight of 31 January: an epoch that ends at midnight, one that spans it, and a ledger outage | 3 of 3: limit, top-ups, refills and refunds as documented |
| A partition of the ledger for 9 epochs, with a new publisher key, a restarted publisher, a restarted ledger, or two substitutes | 4 of 4 paid in full, less 1 s of the publisher's restart |
| A partition of 125 epochs | 390 s of 390 s |
| A publisher that restarts in an outage with its clock off by +1 h, -1 h or 40 s, once with two nodes at +1 h and -1 h | 3 of 3: stops of 20 s and 25 s cost 20 to 27 s |
| A dropper of 15% whose case spans the activation and the relays' restarts | 2 of 2 ejected within 1.2 epochs |
| A dropper of 15%, with 13 relays, the issuer, the publisher and one node on wrong clocks | Ejected within 0.6 epochs |

## The record of clients' requests

Eight runs of `record/load.py`, seeds 301, 302, 303, 305, 311, 312, 321 and 331, cover every group of faults and a lossy restore. One adds 96 steps of up to 40 days to the clocks of one node, the relays and the issuers.
One has five sites up to 280 ms apart. Two are the upgrades above.

- D1 (84 messages) is `resumed-watchlist-forgets-closed-name`, and the two of D24 are `stale-route-gives-outdated-latest`.
- The one of D24 behind a partition had its possible gap, which the checker predates.
- The four of B21 are lines that a stopping `publish` did not read, and POSTs to a restarting gateway. None was confirmed.
- The two of V8 are the old witness.
- The rest is seed 302. A restore waited for a node that was cut off (L2), a stream without a publisher was unpaid for that time (L35), and the load left a relay in maintenance after a timeout.

Faults: publisher actions 217, relay 108, pub 88, ledger 83, issuer 28, cli 16, sub 15 

| Promise and check | Decided | Broken |
|---|---:|---:|
| A13 A16 J16 no deduction without downtime | 1,218 | 0 |
| B14 an ejection has a verdict | 112 | 0 |
| B17 settlement survives | 7,214 | 0 |
| B18 one payment for a relay and epoch | 91 | 0 |
| B19 charges within the deposit | 712 | 0 |
| B2 L30 each epoch settles once, in order | 91 | 0 |
| B20 L2 a minority answers nothing | 1,563 | 0 |
| B21 D33 D35 a confirmed message arrives within 12 s | 259,321 | 0 |
| B21 D4 D5 streams flow without the ledger or an issuer | 49,907 | 4 |
| D1 D11 D27 D28 D30 confirmed is delivered or in a gap | 2,205,246 | 1 |
| D1 once and in order | 2,202,676 | 0 |
| D10 D13 a possible gap has a cause | 1,827 | 0 |
| D12 only a later publisher supersedes | 47 | 0 |
| D17 a confirmed sequence number has one message | 257,259 | 0 |
| D17 a run's sequence numbers rise | 260,591 | 0 |
| D22 Close is bounded | 87 | 0 |
| D24 D25 a retained value is current | 2,603 | 0 |
| D24 D25 a retained value is current, behind a partition (K36) | 27 | 0 |
| D24 D26 a retained value is present | 201 | 0 |
| D24 D26 a retained value is present, behind a partition (K36) | 3 | 0 |
| D24 the last value is no older than a confirmed message | 659 | 2 |
| D24 the last value is no older than a confirmed message, behind a partition (K36) | 8 | 1 |
| D28 since starts at no earlier message | 406 | 0 |
| D29 a cursor file repeats only after a crash | 194 | 0 |
| D3 a delivery is a published message | 2,202,676 | 0 |
| D34 D38 only a closure ends a subscription | 151 | 0 |
| D39 O1 subscribe exits with 1 exactly after a gap | 23 | 0 |
| D6 nothing is confirmed without a majority | 1,222 | 0 |
| D7 G1 a refused message is not sent | 2,202,676 | 0 |
| D8 D22 a publisher exits after SIGTERM | 170 | 0 |
| J11 J13 excused outages cost no membership | 164 | 0 |
| J11 J16 A15 an outage costs only its pay | 9 | 0 |
| L1 L13 an acknowledgement is in the history | 49,451 | 0 |
| L11 ledger time never goes back | 6,964 | 0 |
| L13 history query finds acknowledged data | 2,272 | 0 |
| L13 reads are linearizable | 49,230 | 0 |
| L13 writes are ordered by real time | 44,931 | 0 |
| L14 a repeat returns the first result | 14,965 | 0 |
| L14 applied at most once | 52,205 | 0 |
| L15 a rejected transaction is not applied | 5 | 0 |
| L15 rejection follows from the balance | 46,004 | 0 |
| L16 an earlier update undoes no later one | 748 | 0 |
| L2 L6 V14 every node recovers | 64 | 1 |
| L2 L8 a majority acknowledges within 6 s | 20 | 0 |
| L20 watch continues | 28 | 0 |
| L22 events once and in order | 77,514 | 0 |
| L22 watch never goes back | 9,407 | 0 |
| L28 a settlement pays out its charges | 87 | 0 |
| L28 movements equal the transactions | 48 | 0 |
| L28 no negative holding | 93,252 | 0 |
| L31 L32 O7 stopped time is not paid | 35 | 0 |
| L31 payments equal the shares | 91 | 0 |
| L31 shares add up; shortfall only when empty | 712 | 0 |
| L32 L34 L35 served time is paid | 35 | 1 |
| L32 L34 unpaid time is within the downtime | 1,106 | 7 |
| L38 refund within the deposit | 23 | 0 |
| L42 pay is held four epochs | 539 | 0 |
| L6 only a ledger node on a full disk exits | 11 | 0 |
| L9 a member is replaced | 2 | 0 |
| O1 O2 a request key applies once | 1,464 | 0 |
| O21 earnings equal the settlement | 3,310 | 0 |
| O22 O23 statement equals the final history | 7,690 | 0 |
| O30 SIGTERM gives exit code 0 | 73 | 0 |
| V1 V4 V5 verify accepts exports and proofs | 44 | 0 |
| V10 incremental backup | 41 | 0 |
| V2 V24 export's Merkle root | 8 | 0 |
| V6 L5 inclusion proof matches the export | 3,330 | 0 |
| V8 witness accepts | 7 | 2 |
| note: confirmed messages that were only in a gap | 23,893 | 0 |

**Not decided.** Scale (B1, B10, L47). Cartels, storms and probabilities (B4 to B8, B11 to B13, B15, J2 to J10, J12, J14, J15, J18 to J27), beyond the three droppers; no case opened in the record, so J1, J3 and J17 rest on `verify`.
A1 to A12, A14 and A17 to A19. Clones, liars and limits (L3, L4, L7, L10, L12, L17 to L19, L21, L23 to L27, L29, L33, L36, L37, L39, L40, L43 to L46). V3, V7, V9, V11 to V13, V15 to V17 and V20 to V22.
Of the clients' list, every promise that the table omits: tokens and revocation, browsers, NATS, MQTT, the gateway's output and most commands.

## Leads

- In a partition, substitutes that the cut-off publisher never feeds are paid (81 s each of 140 s), and the relays that go on serving are not. The rules define pay that way.
- A budget's `spent` stops at 0, so a refund early in a month frees less of the limit than the same refund later (read).
- A closed stream takes its share of a scarce budget before it returns it, so an open one can have a shortfall in that epoch (read).
- With two of three clocks 20 s behind or ahead after an outage, a stop of 25 s cost 7 s or 43 s.

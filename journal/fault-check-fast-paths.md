# Fault check of the fast paths, the order of runs, budgets, datagrams and automatic maintenance

An independent check of the changes after 95a78f24, by a model that wrote none of them. Everything ran as real processes on one shared host, whose load was 20 to 300 on 32 cores.
The episodes of the [history checker](robustness-check.md) reach little of this code: their publishers show only an exit code, no stream is recreated, no datagram is damaged, and no packet is lost.
So it has four new [probes](../docs/robustness.md#probes).

## Promises, faults and results

| Promise | Faults | Record | Result |
|---|---|---|---|
| P9: a confirmed message arrives unaltered, once and in order, or a gap precedes its position. `Next` and `Close` return | Publishers with budgets of 1, 10 and 100 ms close, are killed, or are taken over while they run or pause. In two of three cases the key is replaced or the name recreated, within 2 s of either end of a ledger outage or just after. Up to all 14 relays fail at once; issuer kills; half-open links | 7 networks, 2 with the race detector; 576 handovers; 835,000 confirmed messages; 8 million deliveries | Held |
| A held message waits at most its budget | None, on quiet cores, through the proxies. The publishers pause at random | p99 of 17 ms at 10 ms, and of 103 to 117 ms at 100 ms; at most 147 ms | Held, within that noise |
| A budget conserves money and keeps its limit | An upgrade from befb9ec, then kills, pauses, partitions, damaged disks and restores, with streams created and closed | 2 networks, 53 epochs, 17 refunds | Held |
| A table accepts no other signature | One of those networks got up to 100 transactions a second with one flipped bit, from keys with tables | None was recorded | Held |
| No datagram crashes an issuer; its memory is bounded; a revoked account is denied | Lost, blocked, duplicated, truncated, extended and altered datagrams in both directions; over 8 million hellos and random packets; kills and pauses under 1,000 simultaneous joins | 40,000 joins; at most 142 MiB | Held |
| TLS follows a failed datagram | The same | 13 joins took over 90 s | **Failed** |
| A shared fault cannot empty the network, and a relay returns by itself | 10% packet loss at every relay; a ledger pause; old disks; a restore | | **Failed**, and holds since 388b65e8 |
| No entry into maintenance without a fault of the link or the process | The overloads, pauses and partitions of the episodes and of the first probes | No entry in the logs of 20 networks | Held |
| P1, P2 and P6 to P9 | `make robustness` at 7054799a, seeds 910140 to 910144 | 1,279 faults; 328,000 transactions; 4.8 million deliveries | Four networks held. The upgrade from befb9ec **failed** P8 by 1 s for three relays |

## Finds

| Find | Outcome |
|---|---|
| With the ledger paused for 40 s, a shared packet loss put 13 of 14 relays into maintenance. Each counted the others in a query before its transaction, and all read 0 | Fixed in 388b65e8: the ledger applies the limit |
| A relay that restarted on an old disk stayed in maintenance, because only a file said whose it was | Fixed by the same commit |
| One slow offer keeps a client from TLS | Reduced in ea1cbd15, and [fixed](bugs/fixed/slow-offer-defers-tls.md) later |
| A ledger outage at the activation of rules 4 is listed as unpaid time | [Fixed](bugs/fixed/outage-at-activation-is-unpaid.md). It failed both upgrades from befb9ec that reached the checks of money. The rules of pay are unchanged since 95a78f24 |
| On a busy host four of five networks never reached the checks of money. `readMoney` compared `runway_ms`, which falls with each round | A fault of the checker, fixed in c99e3bcb. Every other field is still compared |
| `gaps` reported a certain gap after a key replacement (seed 910132, `--faults 130`). The publisher learned of the new key about 10 s after the relays, while a ledger node was cloned. It published 101 lines that no relay took, and recorded its end after them | The gap was true, and the publisher exited with "not confirmed", so P9 held. A key replacement is thus free of gaps only after a successful `Close`. The check is unchanged, and will report this again |
| A replaced key could not report a 12 s outage, because the replacement came just before the late seal | Within P8: it costs the pay for that time. The probe ignores `fee_unpaid` for the keys that it has replaced |

The probes `confirmations` and `maintenance` last ran at 7054799a, and passed.

Two alarms were wrong guesses. Readers that stalled for 35 to 42 s had half-open links to an idle stream, whose documented timeout is a twentieth of an epoch plus the deadline.
A violation of linearizability came from the model, which credited a second sponsor's refunds to the first.

## Planted violations

| Planted | Reported by |
|---|---|
| A subscriber that reports no gap | `confirmations` |
| A budget that counts half of each refill | `budgets` |
| A table that accepts everything | `signatures` |
| An issuer without the check of a datagram's length | `crash`, `joins` |
| The daemon before 388b65e8 | `maintenance`, `liveness` |

`confirmations_test.go` plants 12 more in histories.

## Not checked

- No real relay altered a batch. The chain of signatures rests on its unit tests, which flip every byte, and on `test/datapath`.
- Watchlists, the gateway, WebSocket and the JavaScript client under these faults.
- A budget across the end of a month, and a key or a name that a restore loses.
- Several issuers, a saturated link, and a revocation during a subscription.
- Maintenance for skipped messages, and in a pool above 14 relays.

# What version 2 cost in speed

Version 2 was built for correctness, and nothing in it has been tuned. 07b094b and abf2770 ran alternately, three times each, on
an idle 32-core machine:

```sh
bin/bench-peers --runs 1 --relay-cases many --relay-step-time 1s --ledger-duration 5s
```

| measure | 07b094b | abf2770 |
|---|---|---|
| Relay, deliveries/s | 81,900; 115,350; 127,550 | 106,950; 94,600; 85,900 |
| Over nats-server in the same run | 2.49; 2.83; 2.62 | 2.80; 1.98; 2.54 |
| Ledger, transfers/s | 62,063; 63,860; 64,873 | 26,555; 29,350; 25,579 |
| Over etcd in the same run | 2.12; 2.19; 2.06 | 0.89; 0.84; 0.83 |
| CPU of five nodes for each transfer, µs | 103; 99; 99 | 305; 286; 317 |

**The wrong guess.** On a busy machine the relay had measured 1.3 to 2.2 times nats-server, and it was the suspect; the ledger was
not, because a test of the replication changes alone had shown less CPU for each transfer. Idle, the relay's ranges overlap, and the
ledger has lost 58%.

**The cause** came later than that test. In a profile of all five nodes, the archive's indexer takes 36% and Pebble's flushes and
compactions 23%, against 13% for applying entries. Under rules 1 a transfer had no event. Now it writes five keys on every
node: its event, and a line and new running totals for each of its two accounts. [transfer-index.md](transfer-index.md) has the remedy.

**Memory.** With 200,000 subscriptions on one machine, the simulator's subscriber processes held 170 KB for each, and its relays
90 KB with their fault injection. A heap profile at a twentieth of that size accounts for only 27 KB, a fifth of it the grant.
Goroutine stacks that grew during signature checks are the untested guess for the rest.

## After tuning

The ledger's cost fell to 107 to 115 µs a transfer ([transfer-index](transfer-index.md)), against 85 to 101 µs for 07b094b in
alternating idle runs. [Benchmarks](../docs/benchmarks.md) has the ratios. On the reference network a delivery costs the relays 40 µs and
the subscribers 38 µs, against 36 and 29 µs for 07b094b, so most of the remaining loss is the subscriber's.

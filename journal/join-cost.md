# What a join costs an issuer

## Problem

With [stateless issuers](stateless-issuers.md) a join still cost 0.83 of the third release's CPU, and a watchlist of 50 cost 0.28; the targets were 0.7 and 0.2. At full scale ten hosts of four cores collapsed
under 2 million joins in a minute, and spent more on packets, at about 30 µs each, than on the issuer. Most packets belonged to refusals.

## Roofline

A join needs one key exchange (85 µs), a handshake signature and a ticket signature (20 µs each), and seven packets (60 µs on loopback): about 190 µs. `crypto/tls` and `net/http` add about as much in
key schedules, allocation and stack growth. Each further stream of a watchlist needs one signature. [docs/benchmarks.md](../docs/benchmarks.md#separate-devices-join-one-stream) has the present figures.

## Changes

The shares are from `perf` profiles of one issuer on a shared machine, so each is good to about a percent.

| Change | Share before | After |
|---|---|---|
| A report right is the secret behind the chain's last hash, not a second signature | 13% of a watchlist | 0 |
| Payload keys are cached for each stream and hour | 8% of a watchlist | Under 2% |
| The last handshake message, header and body share a packet, and a reset closes the connection | 17 packets | 7 |
| A refusal's notice shares a packet with its FIN, and the client resets | | 5 packets |
| A client's first connection closes at once, not after 1 s | 177 MiB at full load | 76 MiB |
| P-256 in place of X25519, which Go computes without a table for the base point | 18.5% of a join | 9% |
| Handshakes are signed by curve25519-voi | 5% | 3.7% |
| A queued handshake watches its socket on its own goroutine | 2% | Under 1% |

The last four together took a join from 570 to 457 µs, in one run each.

## Options

| Option | Why not |
|---|---|
| A least heap size | Collection is a tenth of a join. It would help only a sponsor with a small heap, such as the benchmark's. |
| One inversion for all signatures of a watchlist | 7% of a watchlist, for Ed25519 code of our own. |
| A protocol without TLS and HTTP | Near the roofline, but pages need HTTPS, so there would be two. |

## Wrong guesses

- That the mean of the last rounds gives a retry schedule. While a burst was being accepted one round took 250 times as long as later ones, so 10 s of work was spread over three
  minutes. The limit of 60 s had hidden part of that. The median of 128 rounds ignores them.
- That the chain's secret could depend on the key and slot alone. A renewal under the same token then showed the relay an unchanged `next_hash`, which no auditor's has. It now depends on the expiry.
- That four issuers scaled badly. A device costs the same machine 3.5 to 7 ms, so 28 cores cannot load them. `--until grant` can.

[join-datagrams](join-datagrams.md) continues this.

## On idle machines

These are `bench-join --issuer-cores 1` on 32 idle virtual cores, alternating with the third release, which needs `third-release-watchlist.patch` for a watchlist.

| Measure | 77964582 | Target |
|---|---|---|
| One join | 285; 278; 282 µs against 949; 776; 860: 0.33 | 0.7 |
| A watchlist of 50 | 3.68; 3.68; 3.75 ms against 19.3; 17.9; 18.5: 0.199 | 0.2 |
| A storm of 48,000 at ten times the rate | 89.6%; 95.9%; 100.1%, in up to 323 MiB. After the watchlist's changes 91.3% and 100.0% | 90% |
| Four issuers | 14,177; 14,118; 14,288 joins a second against 4,527; 4,437; 4,325: 3.2 | 3.5: missed |
| Two of four issuers killed in a storm | All 16,000 join, and none misses a message, in three runs | |

**The watchlist** then changed in three ways. Each share is from a profile; none was timed alone.

| Change | Share before |
|---|---|
| The first request waits for the latest subscription, so fewer watchlists split into a datagram and several requests | About 10%; part of it remains while the devices' processes are saturated |
| The account's ID and revocation key are derived once for a request | 4% |
| Connect reuses the response's buffer | 2%, and a quarter of the allocation (estimated) |

Together they gave 3.07 and 3.18 ms on an idle machine, without the third release beside them. On a host that was short of processors the ratio was 0.160; 0.176; 0.180.

**Four issuers** were 97% busy, and each join cost them 246 to 300 µs, where one issuer alone took 201 to 232. The guess was the counter, but its issuer spent no more time outside the kernel than the others.
In one profile of each, the same key exchange took 68 to 82 µs in place of 64, and the kernel 65 to 96 µs in place of 40. So the devices, which need 16 of the machine's cores, probably slow the issuers: on loopback
a write also pays for waking its reader. Each device process now has its own cores. The only runs of that had over 500 s of stolen time each, and show nothing: four issuers reached 1.4 to 2.4
times one, and four separate networks 3.1. Issuers on hosts of their own would settle it.

**In a storm** no packet was lost, and each device repeated its request about three times, probably because the offers preceded the queue that they should have announced.

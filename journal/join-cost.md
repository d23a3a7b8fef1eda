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

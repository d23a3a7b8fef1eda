# A join is two round trips of datagrams

## Problem

On real machines 200,000 devices that arrived within 60 s at one issuer host of 4 cores took 114 s, and at once over 286 s. On one core a join cost 487 µs: TLS 187, the kernel's
accept, writes and close 80, HTTP 70, collection 35, and the grant itself 73. A storm of 48,000 at ten times the peak rate joined at 65% of it.

The test for a saturated link is 5,000 devices at once behind `bench/cmd/bench-join/limit-link`, at 750 packets a second each way. It showed something worse than the known stall: with ten
issuers and a deep queue the link never cleared. TCP repeats each SYN and SYN-ACK, every late copy draws a reset, and a late answer is useless.

## Roofline

One key exchange (40 µs), one token (30), one signature (25) and five packets (30) are 125 µs. The link needs 27 s for the crowd's TLS joins, and 20 s for its datagrams.

## Options

Times are until the last device has its grant, one run each, with ten issuers. A run ended at 320 s.

| Option | Queue of 0.2 s | 2 to 4 s | 8 to 10 s | Cost of a join |
|---|---|---|---|---|
| TLS, as before | 140 s | 12 joined | 21 joined | 487 µs |
| The backoff starts after two silent issuers | | 264 joined | 33 joined | |
| One SYN after a timeout, and each fourth dial in full | | 267 s | 47 joined | |
| One SYN after every timeout | | 209 s | 4,937 joined | |
| That, and the backoff after two | | 122 s | 263 s | |
| Datagrams, with TLS beside each silent hello | 85 s | 287 s | 2,347 joined | 223 µs |
| Also one hello, one SYN, no TLS after a late offer, a larger send buffer, and parts that add up | 69 s | 173 s | 140 s | |
| Also no TLS after any slow offer, and one repeat of a SYN-ACK | 71 s | 113 s | 60 s | |
| Also earlier retransmissions; two repeats, and full dials at attempts 4, 16, 64 (chosen) | 60 s | 98 s | 68 s | |

With the chosen one, a crowd that arrives within 15 s at the deepest queue takes 145 s, because each newcomer dials in full once. Before, 887 joined.

| Other option | Why not |
|---|---|
| Queue handshakes before TLS and HTTP see them (commit c6091d00) | The storm joined at 71% to 89% in place of 74% to 81%, in 225 MiB in place of 390. The kernel's part of a refusal alone bounds it at 86%. |
| One datagram each way | (Reasoned.) A subscriber pins the sponsor key, and knows no key to encrypt to. A grant of 2 to 5 KB would also amplify a forged request. |
| Datagrams that only call a client to TLS in its turn | (Reasoned.) It needs cookies, a fair queue and a congestion window, and the join costs as much as before. |
| A queue of hellos, answered by a second goroutine | On two starved cores the socket lost 0 and 6,012 packets with it, and none in the two runs between them without it. |
| QUIC | (Reasoned.) The same handshake, more packets, and its own retransmissions. |
| No TLS until every issuer has been silent | Each client behind a firewall would wait 5 s for each issuer. |

The price is a second secure channel of about 800 lines, a UDP port, and 1 s for a client whose UDP is dropped.

## On real machines

One issuer host, 200,000 devices, one run each.

| Version | Within 60 s | At once: half; 99%; last |
|---|---|---|
| TLS | 114 s | 2% after 175 s, 98% after 286 s |
| Datagrams | 62 s, on 1.6 cores | 43; 101; 156 s. A quarter of the packets overflowed the socket, and 85,000 devices fell back to TLS. |
| Writes without the socket's lock, and a second hello after a refused handshake | | 42; 79; 124 s |

The host was idle from about 65 s. On two starved cores the same tail came from the retry schedule: while TLS took every other turn, the datagrams' queue looked four times slower than it was.
A bound on the delay that grows with the overload took 32,000 devices from 47 to 30 s there.

## Watchlists

A watchlist's first stream went alone by datagram, and the rest started TLS two round trips later. The first request now waits 1 ms for the others. With that and shared key messages a
watchlist of 50 costs 0.20 of the third release's CPU, as it did before datagrams; the machine was too noisy to separate the two changes.

## Wrong guesses

- That TLS would do with a cheaper refusal, and that datagrams could not end the stall because a firewall looks like a full link. A late offer tells them apart.
- That datagrams alone would end it. The fallback's SYNs kept the link full, and a model in virtual time hid that, because it lacked the server's repeated SYN-ACKs.
- That a full send buffer is harmless backpressure. At its default of 90 packets, in a queue of 10 s that TCP had filled, it passed 9 datagrams a second.

## The counter

- **Election.** One missed status call made a second issuer count for 52 s, and its grants stayed uncounted until their renewal. An issuer now keeps a silent counter for two tick timeouts, or
  until its queue of events is half full, in case the host has died. At first only a timeout counted as silence, and one broken connection still moved the election. Handing the grants over instead would count them twice at a counter that has inherited them from the ledger.
- **Cost.** At full scale the counter's 1.5 cores were its tick 22%, collection 20%, joins about 25% and the route cache 6%. In `BenchmarkTickAtFullScale`, one run each on a busy machine, a sorted list in place
  of a map of all accounts took the tick from 8.5 to 5.9 s and halved its allocation. A timestamp in place of a `rate.Limiter` took a subscription from 509 to 429 bytes. Four passes over all subscriptions remain, each a cache miss for each.

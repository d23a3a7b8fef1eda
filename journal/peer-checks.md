# Peers' checks, and the delay without a sentinel

## Problem

Without a sentinel, 60 droppers at 10% had a p50 of 604 s and a p99 of 1,333 s, against a target of 900 s, with audit
traffic of only 0.46%. The trials now print the stages of that delay.

## Design

A peer can afford about 100 messages in an epoch and gets about six reports, nearly all about honest relays. Dozens of
peers hear of each dropper. Many short checks therefore beat a few long ones: a report buys 20 messages, and only a failed
sample buys more. A peer that has less pays what it has, and checks with the probability that this covers. Peers keep no score.

## Ablations

`streamjury-sim trials --pattern '^no-sentinel$' --divisor 10`, seed 1, as p50 / p99 in seconds. A p99 of so few trials is
nearly a maximum. The e-process changed after the first group, so compare only within a group.

| trials | setting | first flag | screening | juries | ejection |
|---|---|---|---|---|---|
| 54 | First stage 40; a flag at ln e = -3 and 4 failures; 800 messages an epoch | 219 / 870 | 80 / 162 | 313 / 466 | 660 / 1,673 (36 trials) |
| | ln e = -5 and 3 failures | 167 / 1,060 | 68 / 168 | 303 / 853 | 613 / 1,709 |
| | Then 1,600 messages an epoch | 137 / 572 | 64 / 210 | 314 / 872 | 603 / 1,614 |
| | Then a first stage of 20 | 117 / 452 | 72 / 178 | 326 / 738 | 527 / 1,076 |
| | Then a share of 0.3% for 0.2%, with 4 failures | 90 / 318 | 76 / 150 | 316 / 843 | 491 / 1,084 |
| 126 | Flags and screenings at ln e = -5 | 121 / 319 | 106 / 206 | 345 / 752 | 627 / 1,166 |
| | At -7 | 100 / 321 | 72 / 156 | 348 / 831 | 551 / 1,089 |
| | Then screenings and juries twice as fast | 83 / 282 | 50 / 124 | 286 / 826 | 455 / 1,195 |
| | Seats of 1,200 for 750, at 2 budgets an epoch; 3 failures | 79 / 306 | 50 / 218 | 267 / 524 | 440 / 987 |
| 252 | The panels' bucket holds 1.5 epochs; seats of 1,000 | 92 / 331 | 50 / 126 | 274 / 566 | 444 / 793 |
| | That, and no check of a relay that has a jury | 90 / 266 | 48 / 124 | 273 / 426 | 437 / 835 |
| | That, and a first stage of 12, screening seats of 160 | 87 / 288 | 44 / 104 | 277 / 531 | 448 / 957 |
| | That, and checks at 3,200, juries at 2.5 | 95 / 297 | 46 / 124 | 255 / 446 | 428 / 929 |
| | That, and 3 failures, a share of 0.3%, half the probes | 81 / 266 | 46 / 112 | 276 / 471 | 422 / 713 |
| 450 | Seats of 750 at 1.5, without aged samples | 91 / 335 | 46 / 108 | 333 / 761 | 501 / 943 |
| | At 1.8 | 91 / 342 | 46 / 122 | 307 / 554 | 476 / 842 |

The tail was juries that the short bucket had cut to half of their allowance, and that then needed a second jury. A jury
cannot be much faster than 250 s: its proof needs about two allowances of loss, and a sample of a slow stream lasts a minute.

Speed costs messages, and with 5% of the pool dropping the budget decides (`no-sentinel-300`, seed 2, 180 trials). Seats of
1,000 at 2 budgets an epoch ejected 66% in time, and seats of 700 at 1.3 ejected 83%. With smaller reserves and no aged samples,
seats of 1,000 at 2 reached 81%, seats of 750 at 2 reached 91%, and at 1.6, 96%. The smaller reserves
were not kept: after a fall in load a real case then waited 16 rounds, where its test allows 12.

We first chose 750 at 2, but at full scale (seed 41, 360 trials) its p99 was 963 s: on relays with slow streams, screenings and
juries ran out of messages. Seats are now 160 and 1,100, at 3 and 1.6 budgets an epoch, and a jury takes at most an equal
share of the bucket with the running screenings. That gave 438 / 768 s on the same seed (540 trials), and 90% of the 300.
On a new seed, 77, all 1,020 trials were ejected, at 425 / 738 s.

## The storm's cost

We expected backed false flags to take the panels' budget. Of about 30 screenings of honest relays in a run, 1 to 3 were
backed, 6 to 10 unbacked, and over 20 were reviews: a flagged relay had restarted. Colluders alone pass 7% of screenings, and the
1 to 3 juries that followed cost more than all of them. A screening that nobody paid the backing price for is now repeated
before a jury, and so is any screening of flags where sentinels watch: in a network of 300 relays one false jury had
left a real second jury waiting until 1,779 s after the first drop. Requiring 4 of 8 seats instead cut the panels' traffic from 0.110% to 0.091%, but needs a fourth vote in
every real case.

## Wrong guesses

- Skipping relays that already have a jury halved the flags and gained no time.
- Where a sentinel watches, peers also checked what they forwarded. Their debts then doubled their share of 0.02%.

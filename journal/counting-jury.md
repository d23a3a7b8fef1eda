# Counting juries, and two confirmations for an ejection

`T` is the epoch. `A` is an honest relay's allowance: 1% of its deliveries in a window of `T`.

## Problem

Of 261 silent, late or refusing droppers, 30 at a time among 600 relays, rules 3 ejected 27 in time. The sentinel accused 257,
and 232 never got a jury. Each seat paid for a whole proof of intermittent downtime, about 5,000 samples a jury. Around that grew silence
watches, connection juries, retractions, stream emphasis and chains of successor cases, each for one fault.

## Model

An honest relay loses at most `A` in any window of `T`. It may also have one *outage* of any shape (total, partial, flapping) of up to `T`, whose
starts are `3 T` apart, and one *restart* of up to `T/20 + 5 s`. Its path to the sentinel may be bad at all times.

Each seat is a weak test that counts misses. 13 seats confirm an interval, and a second confirmation that no outage can reach ejects. Skips eject on
one proof, as before. [The court](../docs/court.md#downtime) has the rules, and [the guarantees](../docs/guarantees.md) the bounds.

## What an independent review of the design changed

| find | repair |
|---|---|
| Each seat was to omit its worst run of refusals as a restart. A reboot is silence, so it ejected an honest relay in 98% (modelled), and periodic refusals escaped. | The relay announces a restart to the panel, which omits the first. The trials' droppers announce a false one to every panel. |
| One colluder could stretch the interval of the first 13 ballots, and so empty the follow-up window. | A confirmation waits for the other seats, and takes order statistics. |
| Redrawn follow-ups tripled the error after an outage. | A follow-up is drawn once. |
| Two juries for each of 5% of the pool exceed the whole audit budget. | Not repaired; the measurements confirm it. The sentinel funds juries. |
| Reserve nothing for pending follow-ups. | Rejected by measurement: 23 of 80 in time without the reserve, 40 with it. |
| A confirmation should move no money. | Rejected: it takes only the seats' estimate of the downtime, not its interval, and without a sentinel nothing else prices an outage with keepalives. |
| 15% of stake and the accused void any confirmation. | Open: [colluders-fake-shared-outage](bugs/colluders-fake-shared-outage.md). |

## Choices, each by itself

Virtual time, 600 relays, `T` = 600 s, the flag storm, tuning seed 1. The droppers lose 12% by silence or lateness. Cells count those ejected within `3 T`.

| change | droppers at once | without | with |
|---|---|---|---|
| 250 and 330 samples an epoch, in place of 165 | 6 | 24 of 48 | 38 and 43 |
| A mean of misses at 0.5 of the sampled allowance, in place of 0.75 | 6 | 84 of 96 | 77 |
| Whole windows drawn in proportion to deliveries | 6 | 78 of 96 (`hot_streams` 14 of 16) | 76 (16 of 16) |
| No paired control for lateness | 6 | `late` 13 of 16 | 9 of 16 |
| The sentinel funds two juries, from all but a tenth of its bucket | 6 | 23 of 48 | 83 of 96 |
| The panels' share raised from 0.325% to 0.52%, in place of that | 6 | | 85 of 96, but a random dropper's median rose from 142 to 177 s |
| The follow-up window ends at `u + 2.5 T` (unsound; only as a measure) | 2, at 10% | 25 of 48 | 39 |

- **The window sets the cost, not the error.** Five misses in 165 samples bound the error, but the 13th seat then needs over half an epoch, and the window
  `T - (v - u)` is too short for the follow-up. Twice the rate cost only a third more messages, because a seat stops at its last miss.
- **Wrong guess:** that most of the sentinel's budget went to droppers. With no dropper at all it spends 0.39% of the deliveries: 60% of that on ordinary honest
  relays that liars and bad links report, and 40% on the twentieth that loses 0.9%.
- **Funds are held by the case.** Added to the bucket with the accusation, they overflowed, because the first accusations find it full.
- **Funding starved the sweep** of a small network, which needs a nearly full bucket. A total silence therefore gets the least jury, and no funds.
- **Skips keep their e-process** in the same seat. Counting alone took 0.98 `T` against 0.71 `T` in a prototype, and the sentinel needs that code anyway.
- **A floor of one message** under the allowance hid the total silence of relays with under 100 deliveries an epoch. Whole windows do without it.

## What it deletes

From the auditors: per-seat downtime proofs, partition replays, silence watches, stream emphasis, connection juries and retractions.
Rules 4 use no absence cases, no successor after downtime, and no arithmetic of excuses; that code stays, frozen, for old histories.

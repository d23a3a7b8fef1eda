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

## The faster ejection rule is unsafe

The alternative, in commit 001f1ade, "Let a sentinel's second accusation replace the follow-up jury", lets a sentinel's second accusation replace the follow-up of a jury whose seats saw separate runs of misses. A bad path supplies
the sentinel's part at any threshold, and an outage that is not total supplies the jury's. Seed 2, 600 relays; each honest relay also loses its whole 1%.

| | rules 3 | two juries | sentinel and one jury |
|---|---|---|---|
| Honest, ejected: bad path and an epoch of flapping | | 0 of 32 | **9** |
| Bad path and an epoch of 30% overload | | 0 of 32 | **24** |
| Overload alone; stalls and a restart | | 0; 0 | 4; 1 (a stronger threshold might avoid these) |
| Bad path alone, with a pause, or with a refusal; outage and restart | | 0 | 0 |
| Droppers at 12% with their outcome, 10 at once | 14 of 80 | 46 | 72 |
| 30 at once | 28 of 240 | 54 | 70 |

## What a review of the result changed

- An accused could repeat its announcement of a restart without a fee. A repeat is now rejected.
- Only follow-up juries surveyed other relays, so a shared partition supplied a first confirmation, and the relay's own outage the second. Every jury surveys.
- [Outages with long periods](bugs/fixed/long-period-outages-stay.md) no longer eject.
- Two restarts within one jury, or one that cannot be announced in time, count as the outage.
- `TestDemoWithoutASentinelEjectsItsDroppers` requires all of 144 trials, and is now an [expected failure](bugs/peers-flag-dropper-late.md), beside a test of 99% of 300. Over 240 seeds, rules 3 missed 1 of 720 and rules 4 miss 3: one that no peer flagged for
  80 s, and two whose first jury on skips had only 11 guilty seats.

## The sentinel's search

Generated workloads put a random dropper's p99 at 215 to 454 s. Nearly all of it is the time to the sentinel's record, and the rapid samples that shorten it need a full bucket.
The search among honest relays keeps that half empty. Making it yield sooner (`searchMessages`) is a trade, so it stays at 50:

| `searchMessages` | p99 on two generated workloads | path faults, 10 at once | `mixed-300`, confined skips missed |
|---|---|---|---|
| 50 | 409 s, 454 s | 46 of 80 | 0 |
| 200 | 312 s, 413 s | 60 | 3 |
| 600 | 304 s, 891 s | 63 | 12 |

## Results, and what is left

[The benchmarks](../docs/benchmarks.md#other-droppers) have the figures. Path faults are ejected two to three times as often as under rules 3 when many relays drop at once,
but far less often than the 97% that was the aim. At full scale `mixed-60` fell from 98% to 94%, in only three runs: a loss of exactly 10% leaves the follow-up too short a window.

- **[Short epochs lost a case](bugs/short-epochs-hide-partial-downtime.md).** At `T` = 40 s a relay that declares gaps and recognizes relays is no longer ejected (0 of 4, against 8 of 8). The sentinel's records
  span too much of the epoch to leave a follow-up window. At 600 s, 9 of 9 `declared_gaps` droppers are ejected.
- **Without a sentinel, skips take longer.** At full scale 178 of 180 random droppers were ejected in time, against 1,020 of 1,020: a jury can [take skips for downtime](bugs/fixed/jury-takes-skips-for-downtime.md).
- **Real processes, on an overloaded machine.** The demo passes. `honest-outages` and `honest-partitions` ran once each, and ejected nobody, but both exit with 1.
  The first [missed](bugs/overload-misses-messages.md) 1 of 7.2 million messages. The second also missed messages, spent 1.19% on audits, and paid one relay 94%.
- **Not built:** one prepaid budget for all audit messages, which would make P4 hold by construction; and a cheap first sign of partial silence without a sentinel.

## What it deletes

From the auditors: per-seat downtime proofs, partition replays, silence watches, stream emphasis, connection juries and retractions.
Rules 4 use no absence cases, no successor after downtime, and no arithmetic of excuses; that code stays, frozen, for old histories.

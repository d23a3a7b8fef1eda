# What limits ejections for path faults

## Problem

With 60 mixed droppers at full scale, silent and late ones missed their deadline, and we blamed the juries' budget. Of the five
such misses in `trials --seed 4242 --pattern '^mixed-60$' --runs 6`, three were never accused and one only after 1,166 s. All figures
here are from virtual time, while other code changed. They are too few to show 99%.

An earlier run's "honest ejection" was a silent `hot_streams` dropper whose selected keys included no real subscriber. The trials
now date a first drop from a failed sample too, and widen such a selection until it has a victim.

## Finding the dropper

A tenth of a busy stream is two or three subscribers, and colluders discard 40% of their reports. The last column is the p99 of
`liars --divisor 10 --runs 60 --seed 5`, and the mean of each run's slowest ejection.

| option | result | among liars |
|---|---|---|
| As before | | 362 s; 210 s |
| An outage report counts against the usual rate of outage reports (chosen) | One report starts a search | 288 s; 207 s |
| Also, one sample with downtime starts the full search | A relay that we take for a poor honest link cost over 12,000 messages. Removed | 393 s; 222 s |
| Weigh a report by its share of the deliveries | By our estimate false reports would take more than the whole budget. Not built | |
| Lasting reports raise the rate of aged samples (chosen) | 10 of 20 `old_subscriptions` ejected, from 7, with four at once on 800 relays | |
| Keep aged samples after a fresh one has failed | 7 of 20. Removed | |

The trials' liars allege skips. Liars that allege outages raise the usual rate, and so undo the gain.

## Paying for juries

With 24 silent droppers on 2,000 relays, panels spent 0.15% to 0.17% of the deliveries, of a share of 0.325%.

| option | result |
|---|---|
| Count half of the running reservations toward the reserves | 0.17% to 0.18%. The reserves return as the flow thins |
| Halve the reserves where sentinels watch (chosen) | 0.18% to 0.19%; 39 of 72 ejected, from 35, but 48 with their outcome as before |

We had expected far more. By our arithmetic little more is there: no jury can start in the first half epoch, the last juries hold
their reservations at the deadline, and a seat that does not sample is charged as if it did. A jury costs about 20,000 messages.

A late relay fails 6% of the samples, because many windows are empty, and a proof took about 25 failures. Seats then sampled on at the
full rate until two more failures were a restart apart, and some ran out. They now pause between the two.

| one `late` dropper, `periodic` | ejected in time |
|---|---|
| 200 relays; 300 relays; 600 relays with 15 million deliveries an epoch (before that pause) | 0; 2; 10 of 16 |
| 800 relays with 20 million | 18 of 18 |

The stated least network is therefore 20 million deliveries an epoch. The cap on the deliveries that pay for audits makes that about 600 relays.

## P4 in a pilot

| change | worst three epochs |
|---|---|
| Honest outages of 590 s, as before | 1.07% |
| A seat that cannot afford its survey defers it until the outage ejects | 1.04% in 48 runs |
| It also tries less often, and without controls, until then | 0.85% in 64 runs |
| Across a thirtyfold fall, as before | 1.10%: screenings of false flags that were drawn around the fall |
| Their seats are sized for the least load of three epochs | 0.96% in 270 runs |

Such a small network no longer suspends a dead relay before it ejects it. Recording an outage without a survey would have kept that,
but could count a shared outage against an honest relay.

## What P8 leaves

- Colluders that refuse jurors' handshakes look exactly like a one-way partition of their stake, which must be excused for any length.
  Only a sentinel could contradict them, and a sponsor could then have relays ejected in a real partition.
- Colluders that refuse the sentinel give up all their pay. For the same price they could stop their processes, which with the dropper
  is a real outage of over 15% of stake. A screening of sentinels' accusations would therefore help only against a smaller cartel. Not built.
- A relay that is silent for a minute and then starts maintenance acts as an honest one may, so it can lose at most that minute's pay.
  It kept even that: the ledger subtracted all of the maintenance from the subscribers' claims. It now subtracts one grace. The issuer also
  excuses a tick and a grace, because a receipt does not date its outage, so about 96 s remain paid with 600 s epochs.

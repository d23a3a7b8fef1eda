# The issuer draws who may send receipts

## Problem

- With 15% billed liars, audit messages were 1.19% to 1.26%. Whoever states total loss always sends a receipt.
- An honest relay kept 97% on real processes. One receipt claimed 3.4% of its deliveries, which fits one lost message of 30.
- Relays that confined their loss kept more than they delivered, and one that served nobody kept the share of subscribers that sign nothing.

## Options for the rights

Burning a relay's pay takes at least that pay over an account's limit in receipts, so every bound on receipts helps some dropper.
Median pay kept at a tenth of full scale, 16 droppers each; the audit share is one run with liars that chase 12 relays.

| rights | random 10% | silence to a tenth of subscribers | audit messages |
|---|---|---|---|
| Everybody | 66% | 90% | 1.27% |
| An equal chance, one right for 180 deliveries (8 droppers) | 77% | 100% | 0.97% |
| For each relay, by sample weight, one for 200 | 69% | 98% | 0.84% |
| The same by both weights, 150 for each relay | 67% | 98% | 0.82% |
| By both weights, one for 120 (32 droppers) | 66% | 95% | |
| **The same, with only the Poisson part of the standard error** | 64% | 93% | |

Refusing receipts beyond a budget was rejected, because liars would send theirs first. Charging them to the sentinel's
bucket would let liars stop the audit.

## Options for confined loss

| change | effect |
|---|---|
| **Add the delivery share to the weight; an outage rises only to its length** | See the result |
| Twice the delivery share | About 1 point less kept, for a liar's weight of three shares |
| An outage's span, not limited by its share of batches | 0.1 points |
| A bound with slope 5, not 11, which limits cut off less | Selective loss 95% to 90%, but random 10% from 66% to 75%, above its target |
| Raise outages after the limits, at the account's issuer | No better, and several issuers' sums could exceed the outage |

## Result

`streamjury-sim trials --seed 771903`, which was not used for the choices above.

| measure | before | after |
|---|---|---|
| Audit messages, 15% billed liars that chase 12 relays; spread evenly | 1.26%; 1.19% | 0.85%; 0.99% |
| Total loss, all billed; a tenth billed | 16%; 20% to 24% | 0%; 0% |
| Random 10%, all billed; a tenth billed | 62.9%; 65.3% | 63.4%; 65.6% |
| Busiest streams, 10%; 50% | 90.1%; 69.6% | 90.7%; 51.6% |
| Two silences an epoch, 10% | 98.5% | 95.7% |
| Silence to a tenth of subscribers | 93.7% | 92.2% |
| Honest 1% in one burst, first percentile of 6 runs; its lower limit | 98.2%; 97.9% | 98.2%; 91.8% |
| Honest 1% across a change of load, first percentile | 90.8% | 92.4% |
| Honest relays with a poor link under those liars, first percentile: chased; spread | 26%; 85% | 0%; 72% |

The last row is the cost. Liars now come closer to their limits, which are five times the mean pay for each account.

With the liars on the hottest streams, receipts are at their bound of 0.25%, but audit messages reach 1.33%: the sentinel and
panels spend 0.89%.

## Silence

A subscriber ignored a backup's copies that were older than the deadline, and gave the primary a second deadline for the
others. A relay that was unreachable for 9 s lost almost nothing in two of three networks of the history checker. The backlog now counts
from its publication when the first backup answers at once, which an outage of the subscriber's own link prevents.

I expected that to take the pay of a periodically late relay too. It still kept 96% with 17% loss. Traces showed
that some of its silences ended before a backup had delivered anything, so a backup now stays live after a silence that lost batches.

# A receipt is certain at 10% loss

## Problem
In the trials of `full.toml`, a relay that serves every auditor and skips 10% kept a median of 83% of its pay. The target is 70%.

The claims against 20 such relays, at a tenth of full scale, showed two causes. A subscriber sent its receipt with a probability of five times its loss, so half of them did, and the counter doubled those.
- A doubled receipt exceeded its account's limit, while the limits of the other half stayed unused.
- The draw's variance lowered the confidence bound by about 30%.

`delivery_loss_ms` was about 17 s of a true 60 s, and that bound decided the burn.

## Options
Median pay kept by 40 such relays, in two runs of `full-tenth.toml` with only those droppers. The last column is the share of the deliveries, with one issuer.

| Probability | Pay kept | Receipts |
|---|---|---|
| 5 × loss | 82.6% | 0.032% |
| **10 × loss** | 73.5% | 0.037% |
| 20 × loss | 72.3% | 0.040% |
| 10 × loss, and limits a thousand times as high (one run) | 67.0% | 0.037% |

With 20, a network in which every relay uses its 1% would send more receipts than the rights are sized for. The limits protect honest relays from billed liars, and stay.

## Check on other seeds
`streamjury-sim trials --divisor 10 --runs 2 --seed 4242`, before and after. The second row has `--runs 6 --complete-runs 6 --seed 4243`.

| Experiment | Measure | Before | After |
|---|---|---|---|
| `billed-all` | Pay kept by 12 droppers | 73.9% | 66.5% |
| `billed-tenth` | Pay kept by 36 droppers, and its 95% interval | 73.5%, 72 to 81 | 76.1%, 72 to 83 |
| Four `honest-*` with 1% loss | Worst pay; worst audit share | 99.97%; 0.77% | 99.97%; 0.78% |

With a tenth of the accounts billed, most receipts were certain already, so the target is still missed there. The first seed gave that experiment 73% and 81%, on 12 droppers.

In two trials of `full.toml` with seed 4411, 120 such relays kept a median of 70.9%, which still misses the target. The trials overstate that by 2 to 3 points, because their assigned pay leaves out underfunded streams.

Wrong guess: that the partition caused the 83%. Without any fault it was 78%.

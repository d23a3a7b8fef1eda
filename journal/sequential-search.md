# The sentinel's search as sequential tests

`T` is the epoch. Figures are virtual time at a tenth of full scale. Tuning used seeds 1 to 5.

## Problem

The trials' liars alleged only skips, while those of the real simulator allege an outage in a quarter of their reports. Both now draw that in `adversary.AllegesFalseOutage`.
Reports raised a score, and the sampling rate was exponential in it, so outage reports of every relay bought samples of every relay. With the true liars, on seeds 1 to 3:

| experiment | with their outcome | audit messages | the sentinel's messages on relays that it cannot convict |
|---|---|---|---|
| `liars` | 11 of 18 | 1.05% | 438,000 |
| `full.toml` | 80 of 90 | 0.95% | 237,000 |
| `path-faults-300-at-12` | 19 of 90 | 0.90% | 163,000 |

Three epochs earn about 430,000. Two tests of the trials failed as well: a small network with billed liars spent 1.02%, and half of the droppers of old subscriptions stayed.

## Decision

[The search](../docs/audit.md#search) is one sequential probability ratio test for each kind of sample. Reports only start tests. A test ends at a fixed score, so clearing a relay has a fixed price, and each kind of test has
an account, so all false reports together have one too. It changes only the exposure, from past observations, so the bound of P2 is untouched. It replaces the scores, their price and the background audits.

| change, each on top of those above it | measure | before | after |
|---|---|---|---|
| Sequential tests | `liars`, of 18; audit messages | 11; 1.05% | 18; 0.90% |
| | `full.toml`, of 90; unconvictable relays | 80; 237,000 | 81; 196,000 |
| No fixed rate after a refusal, which the test already follows | `liars`, audit messages; `full.toml`, unconvictable relays | 0.90%; 196,000 | 0.82%; 202,000 |
| A skip on `ws://` scores as a skip; a total outage gets 60 samples an epoch, and its end closes its test | `full.toml`, unconvictable relays (measured together, and with the juries of [jury-sizes](jury-sizes.md)) | 202,000 | 183,000 |
| Three times the rate for long runs of skips | `per_connection_runs`: median accusation; messages on all droppers | 883 s; 64,000 | 621 s; 80,000 |

The last changed no outcome (8 of 12), so the factor is 2.

## On seeds that tuning did not use

Seeds 7201 and 7202, both with true liars. The second column has this search and [the new juries](jury-sizes.md). Virtual time is deterministic, so the two did not alternate.

| experiment | with their outcome | audit messages, worst run | median ejection | on unconvictable relays |
|---|---|---|---|---|
| `headline` | 36; 36 of 36 | 0.77%; 0.55% | 255 s; 162 s | 326,000; 131,000 |
| `liars` | 27; 36 of 36 | 1.05%; 0.83% | 1,520 s; 179 s | 519,000; 254,000 |
| `path-faults-60` | 25; 35 of 36 | 0.84%; 0.66% | 1,448 s; 1,426 s | 306,000; 140,000 |
| `path-faults-300-at-12` | 38; 138 of 180 | 0.90%; 0.92% | None; 1,348 s | 261,000; 103,000 |
| `mixed-300` | 95; 105 of 120 | 0.88%; 0.91% | 1,240 s; 1,038 s | 230,000; 90,000 |
| `full.toml` | 273; 276 of 300 | 0.94%; 0.97% | 324 s; 323 s | 221,000; 172,000 |
| `pilot` | 99; 100 of 100 | 0.76%; 0.74% | 395 s; 384 s | 2,000; 1,000 |
| `serves-nobody-10` | 60; 60 of 60 | 0.74%; 0.77% | 1,044 s; 1,076 s | |

`full.toml` gains nothing. Of its 24 misses, 9 were never accused: two each of `sample_aware`, `on_off`, `old_subscriptions` and `maintenance_early`, and one skipper of few keys. Most others were accused after 500 s,
or lost a follow-up to its partition, or to the outage at 1,258 s, which empties the pool. No run ejected an honest relay, nor did each `honest-*` and `outage-*` experiment on seeds 7101 and 7102.

At full scale, on seeds 7301 and 7302, `full.toml` had 287 of 300. The misses were three `sample_aware`, two each of `late/periodic`, `hot_streams`, `old_subscriptions` and skips of few keys, and one each of `declared_gaps` and `maintenance_early`.

## What failed

- **One account for all tests.** In the prototype `liars` took 569 s at the median.
- **Accounts of 4% or 5%.** They save 10,000 messages in a wave, for 93 and 96 of 120 against 88 and 96. That is within the noise.
- **An aged test as soon as the fresh one is half refuted.** `old_subscriptions` was accused after 307 s, not 425 s, and 99 of 114 droppers had their outcome, against 107.
- **A hint of brief samples for long runs of skips** removes the acquittals of `per_connection_runs`, and is kept. Three of those among 200 relays gained nothing: 27 of 45 either way, with the pool empty.
- **No rule for a budget below the cost of one proof.** It looked redundant beside the accounts, and `pilot` fell from 80 of 80 to 67.
- **A wrong guess: that the tests are as fast as the scores.** A dropper that starts while the liars file their first reports is not told from the other 600 relays, and finds the accounts empty. In `liars` one of them was first sampled after 1,000 s,
  with 73% of the budget unspent. It was still ejected in time.

## What is left

- A relay whose few victims file no report is not tested. In `full.toml` one with `hot_streams` had a single report in 1,100 s. Testing every relay takes about 54,000 messages an epoch, a third of the pool.
- [Waves of skippers](bugs/waves-of-skippers-stay.md) in a small network do worse than with the scores, and [false reports delay a first test](bugs/false-reports-delay-first-test.md).
- Relays with a poor link, a restart or a partition still take about 180,000 messages of `full.toml`.

# One bucket for every audit budget

Rules 4 replace it with [one pool](audit-pool.md).

## Problem

Runs used 0.6% to 0.73% of deliveries while droppers escaped for lack of samples, and yet the pilot reached 3.6% when its
load fell thirtyfold. An ordinary token bucket counts its capacity against the three epochs of P4, but gives it out only
once, so a sentinel with a share of 0.56% could sustain 0.42%. Nobody could use what the panels left. A peer that could
not afford a check got a larger bucket, outside any bound.

All figures are virtual-time trials with seed 1 unless stated. The sentinel's search changed meanwhile, so compare only
within a table.

## The bucket

| option | result |
|---|---|
| Token bucket | A larger capacity lowers the sustained rate by as much |
| Sliding window (rules 1) | After a burst nothing is left for three epochs |
| A bucket that forgets what it has lacked for three whole epochs (chosen) | The same bound in every window. Half of the share is capacity, half is a refill that nothing stops, and 95% of the share can be sustained (`TestBudgetSustainsNearlyItsWholeBound`) |

The refill that overflows the panels' full bucket goes to the sentinels, so the panels' share could rise from 0.195% to
0.325% where one watches. One joint bucket, charged with the panels' spending, was rejected by argument: the panels can
burst after the sentinel has emptied it, which needs either a debt that stops the sentinel or a breach of P4.

With the same search, `headline --divisor 10 --runs 9` went from p50 158 s and p99 253 s to 151 s and 199 s. `mixed-300`
gained nothing (71.9% and 70.0%), because the search left the larger bucket 60% full.

With shares that add up to 0.905% the pilot then reached 1.06%. Withholding receipts, rejected flags and discarded
reports grow with the relays and not with the deliveries, and took about 0.12% there. Each relay's first 500 deliveries now
pay for them, and a panel's reservation includes its votes.

Once the search used its whole share, the pilot was at 1.05% again (seed 77, 300 runs). Hearing fewer unbacked flags gave 1.03%,
because the jury on the record took what they left. That jury's samples decide only the slash, so it now takes none where they
would cost the whole bucket: 0.97%, and 1.11% across the fall.

## A fall in load

A report counts the last epoch, so the budget followed a fall an epoch late. `--pattern ^pilot --runs 120`:

| deliveries that pay for the audit | across the fall: worst three epochs | ejected in time | steady pilot: ejected |
|---|---|---|---|
| As reported, with the cap of 200 relays | 4.18% | 98.3% | 98.3% |
| With the cap of its own 40 relays | 1.69% | 98.3% | 98.3% |
| Extrapolated from the slope of the reports, down to the least of three epochs | 3.42% | 97.5% | 95.0% |
| Both | 1.16% | 95.0% | 95.0% |
| Both, with the slope over at least two ticks (chosen) | 0.94% | 94.2% | 95.8% |
| Always the least of three epochs | 0.80% | 62.5% | 94.2% |

The rows with a slope also reported a fall of a tenth at once. In a later pair of runs that gained nothing (1.21% with it,
1.16% without), and was not kept. Noise cost the steady pilot 3% of its budget, so the slope now counts only below half of
the reported load. A small network keeps the cap of 200 relays for load that has lasted three epochs, because a jury on
path faults needs it. The last row would leave a market without an audit for half an hour after it opens.

Charging the last half epoch's spending again at the lower capacity was tried on 200 runs. For the sentinel it gave 1.09%
in place of 1.16%, and 91% ejected in place of 97%. For the panels it gave 1.06%, and for both 1.28%. The worst run is
noise from rare panels that were ordered just before the fall, so neither was kept.

Two faster signals were rejected by argument: the publisher's count of the last tick, and the messages that an auditor's own
samples see. Traffic that comes in one burst a minute looks like a fall for most of each minute, and either signal would
remove the budget just before the next burst.

## What is not bounded

- A fall to a load below that of all the last three epochs, and below the cap. The budget follows it within an epoch. No
  audit keeps P4 when the load falls to nothing.
- Receipts and reports in an outage of many relays. Subscribers send them unasked.
- A peer may owe one check, and a restarted auditor starts with half a bucket.
- A panel may spend a reservation up to two epochs after the bucket paid it.
- Idle tickets raise the reported deliveries, up to the cap.

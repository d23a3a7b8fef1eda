# Withholding claims time, and lost deliveries bound the burn

## Problem

An issuer divided each stream's pay among its billed subscriptions, and claimed money.

- An honest relay that spent its 1% on quiet streams, or on the first batch of bursts, kept 65% or 60% of its pay at the first percentile.
- A relay that served nobody kept 23% to 25%, against a target of 20%. Nobody could claim the pay of a silent stream.
- The issuer guessed what the ledger had paid. That took a cap on outages, an exception to the cap, a copy of each deposit,
  and two epochs without receipts after a key replacement and after every later restart.

## Options

Median pay kept, from `streamjury-sim trials --pattern '^billed-(all|tenth)$' --divisor 10 --runs 10`. The three figures are
for 10% loss, total loss by skips, and total silence. The last three rows differ from the second by one line.

| claim | all billed | a tenth billed |
|---|---|---|
| Parts of each stream's pay | 70 / 23 / 25% | 68 / 39 / 22% |
| **Mean loss, weighted by messages up to 100** | 62 / 15 / 15% | 65 / 24 / 26% |
| Weighted by all messages: the limits of a few accounts cut it off | 67 / 28 / 27% | 66 / 30 / 30% |
| Equal weights: silent subscriptions dilute it | 71 / 22 / 21% | 74 / 22 / 26% |
| The bound counts free accounts' deliveries too | 62 / 15 / 15% | 100 / 43 / 45% |

The last row is the only one that protects an honest relay whose whole 1% falls on the billed tenth. A relay cannot tell
which accounts are billed, and the row makes 10% loss free, so it was rejected.

Two more were rejected by argument. A mean load instead of the peak charges a whole epoch for a brief audience's outage.
Excusing every change of a position lets a dropper buy excuses with brief maintenance.

## Each further change

| change | effect |
|---|---|
| A receipt states its lost messages, so a stale rate cannot enlarge them | First batch of bursts: 96.5% to 98.1% at the first percentile |
| A silent stream weighs 0.01 messages, not 1 | Total loss on nearly idle streams: 78 / 76% to 72 / 65%. The table's row becomes 63 / 16 / 17% |
| A new grant's clock offset no longer reopens the previous epoch, and an outage continues without batches (measured together) | Real processes, total loss: a median of 41% to 23% |
| An outage's deductible is 1%, not 5% | The same: 23% to 19%, one run of seven relays each |

The trials met the target while real processes kept 41%, because they have no grants. I first blamed the remaining
23% on streams that were silent for a whole epoch, but that scenario's pauses last 10 s. The fix for that guess used the
least and greatest rate read around the epoch's end. Honest first percentiles moved by +0.8, +1.6 and −1.3 points, and it was not kept.

## Result and cost

Honest relays at 1%, first percentile, `--seed 20270108 --divisor 10 --runs 7`:

| pattern | before | after |
|---|---|---|
| Quietest streams | 64.5% | 99.99% |
| First batch of bursts | 60.2% | 97.1% |
| One burst | 95.6% | 96.2% |
| Independent | 99.0% | 98.8% |
| Mixed, across a change of load | 71.8% | 96.0% |

Some droppers keep more than before:

| dropper, 6 to 12 of each | before | after | cause |
|---|---|---|---|
| 10%, quietest streams first | 60% to 64% | 75% to 84% | A stream's pay no longer sets its weight |
| 10%, in short periods of total loss | 94% | 98% | An outage starts at its first lost batch |
| Everything, where the fastest streams carry 120 messages/s (before the further changes) | 33% | 45% | Few accounts have nearly all deliveries |

The last is a consequence of two promises. If those accounts lie, the relay is within its 1%, and liars may cost it only their limits.

[receipt-rights.md](receipt-rights.md) has the later changes.

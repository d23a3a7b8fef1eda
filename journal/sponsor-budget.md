# A sponsor's budget

## Problem

A stream ran unfunded for 25 minutes in a trial by a user. `stream top-up` takes one stream, and automating it puts the sponsor's key, which cannot be replaced, on a server.

## Options

| Option | Why not |
|---|---|
| A delegated key that may only top up | A new credential, and a daemon that must run |
| Charge the balance when a deposit is empty | The runway, the draws' loads, the reserves of closed streams and P6 would all have to know about it |
| A movement for each stream | 40,000 in each epoch |
| **Each settlement refills the deposits just before its charges** | Chosen. Only deposits change, so nothing else does |

When the limit binds, every stream gets the same fraction of its deficit. Filling them in order of ID would starve the last while the first hold a day's pay.

## What a review of the design found

- A stream that was created without funding and closed within the epoch got nothing, because only open streams were refilled. Now every stream is, until its refund.
- With a runway of 0, a charge with late service exceeded the deposit, and the draws saw an unpaid stream. The runway is now at least 8 epochs.
- A stream that lives 2 hours took 26 hours of pay from the limit. A refund now lowers `spent`.
- Rounding each share down gave nothing to anybody when there were more streams than units. The shares are now differences of a rounded running sum.

## Checks

ledgersim sets random budgets. Its model follows `spent` from the movements, and requires the runway while the limit lasts. It catches two planted bugs.

# Pay has its own outages

[The ledger's rules](../docs/ledger-rules.md#outages) describe the result. `T` is the epoch.

## Problem

Rules 4 asked the publishers for reports while the court saw a shared outage. The court's rules exist to limit excuses: they stop `3 T` after the first of a series, and need
three relays. Each listed piece also expired by itself. So a [long](bugs/fixed/long-partition-service-unpaid.md) or a [third](bugs/fixed/third-partition-is-unpaid.md) partition lost pay for good.

A listed outage is not free. It holds the horizon back, and with it the open slots, the ended tenures, and the refund of a closed stream's unpaid time.

## Options

| option | result |
|---|---|
| Extend one gap while over 15% of the stake is absent | With dead stake it stayed open throughout 20 epochs, and no refund completed (measured in the state machine) |
| Count a relay for `3 T` after its last sighting (kept) | Dead stake ends its outage, and each return starts anew |
| Extend that gap without a limit (reasoned) | One keepalive in each `3 T` keeps it open for ever |
| Pause each piece's expiry during an outage, up to a limit (kept) | Flapping stake delays a refund by about `5 T`. It also protects an earlier outage that the publisher has not reported yet |
| One limit of `3 T` (reasoned) | A partition of 35 minutes loses pay, although publishers keep their evidence for a day |
| One limit of `144 T` (reasoned) | A sixth of the stake could delay refunds by a day |
| `144 T` only while most of the stake is missing and holds a position (kept) | `TestLongPartitionIsPaid` pays `12 T`. If all relays are really dead, the refund of their time waits for up to two days |
| List an outage for one absent relay with over 15% (reasoned) | It would be paid by reports while auditors excuse its absence |

A relay is absent after three slots and 3 s, but can lose a slot after three. The rule therefore also counts present relays whose next sighting may leave a slot uncovered.
It visits only the front of the list of present relays, which is ordered by the last sighting.

## What remains

A partition that cuts off between 15% and half of the stake, with its publishers, and without free substitutes, is paid for `3 T`.

At first an outage ended with the missing relays' last position, because counting ended tenures seemed to delay the refunds of every network that shuts down. That [lost pay](bugs/fixed/closure-in-partition-is-unpaid.md),
and the guess was wrong: only tenures after a relay's last sighting need to count, and an orderly shutdown has none.

# The panels' token bucket

## Problem
Rules 1 counted spending over a sliding window of three epochs, against a limit from the present load. After a fall in
load, earlier spending exceeded the limit, and no panel on flags was ordered until it left the window.

## Design
The bucket's level is a fraction of a capacity that follows the load. A reservation is returned as the fraction that it
took. Every round refills the same fraction, so the longest wait is the same after any history.

| alternative (reasoned, not built) | why not |
|---|---|
| Count tokens, and clamp them to the capacity | The bucket is empty at the launch and after a rise in load, when it is needed |
| Count the deficit, and clamp that | Every fall in load empties it |
| Let juries on records go into debt | A wave of records would stop the peers' cases afterwards |
| A bucket for each class | A burst of real cases could use only its own part |

Classes leave reserves to the classes before them. The price in weight of [flag-admission](flag-admission.md) stays.

## Measured
`go test ./internal/ledger/court -run none -bench StormRound -count 3`, on a shared 32-core machine: one round with 16 new
flags takes 209 to 235 µs under rules 1, and 260 to 286 µs under rules 2.

I expected that a sentinel's path faults should skip the screening while the bucket is over half full, because a
screening uses up one occurrence of a periodic outage. With `streamjury-sim trials --pattern '^mixed-60$' --runs 3` at
71a589e, before the auditors were tuned, `fake_outage` at 20% had its outcome in 4 of 21 trials without the change and 2
with it. The slowest cases still got screenings, because the storm kept the bucket low. The change was not kept.

## What it costs
The window let one burst take three epochs of budget; the bucket holds one. A small network without a sentinel therefore
gets smaller juries than before.

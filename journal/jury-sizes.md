# Strata, commitments and the size of a follow-up jury

`T` is the epoch. Figures are virtual time at a tenth of full scale. *The wave* is `path-faults-300-at-12`: 30 of 600 relays show only path faults. Tuning used seeds 1 to 5; counts vary by about 5 in 120 between nearly equal policies.

## Problem

With [true liars](sequential-search.md) the wave had 19 of 90 outcomes. Its juries need about as much as three epochs earn, so a case that is admitted and not completed takes the messages of one that could be.
In a prototype with commitments, 24 of 28 remaining misses were follow-up juries that had fewer than 13 seats at the end of their window.

## The time of a jury

A seat votes at its `k`th miss. `k` is the least count whose tail is `SeatError` at the misses that its budget can observe of an honest relay. With 15% colluders, 13 of 21 seats need 72% of the honest ones, and a jury that
ends in time in 99% of cases needs 97% of them. At 10% loss and 3.6 messages a sample (computed from the gamma distribution):

| budget | `k` | misses an epoch | 72% of seats | 97% of seats |
|---|---|---|---|---|
| 590 | 5 | 16 | 0.36 T | 0.61 T |
| 790 | 6 | 22 | 0.32 T | 0.52 T |
| 1,000 | 7 | 28 | 0.29 T | 0.46 T |
| 1,220 | 8 | 34 | 0.27 T | 0.42 T |

So the follow-up needs 1.7 times a first jury's time, or 1.9 times its confirmation, which starts at the first miss. Its time falls with the square root of the budget, and its cost grows with `k`.
The ledger knows neither the loss nor the cost of a sample, but the confirmation's length measures both. The window is `T - 20 s` less that length.

## Decision

| rule | why |
|---|---|
| The follow-up's budget grows with the square of needed time over window, up to 2.25 times | A further jury costs less beyond that. A pool with a surplus prefers the further jury, whose window also covers a loss that pauses |
| First juries share two capacities, among the cases or the sentinel's forecast, from 400 to 1,500 a seat | A first jury has a whole epoch, and the first cases of a wave precede the others by minutes |
| A further jury that has waited `T/4` for the pool is left out | It would still run when the window opens |
| A case commits both juries' expected cost | It replaces the reserve of 45% for sentinels |
| A stratum lets seats omit samples that the relay serves | It lowers only the exposure |
| The sentinel takes 20 samples an epoch once seven seats see the fault | Their confirmation takes the pay |

| the wave, one change at a time | of 120 unless stated |
|---|---|
| Without strata; with them | 57; 70 of 90 |
| Least first jury of 800; 600; 480; 400 messages | 71; 88; 98 and 96; 101 |
| A follow-up of up to 3.2 times the budget, not 2.25 | 82, against 88 |
| Expected cost of 30%, not 40% | 87, against 88 |
| No reserve for the sponsors' spending in a wave | 87, against 88, so it is deleted |
| A larger follow-up only from uncommitted messages | 83, against 88 |

Commitments, the sizing of the follow-up and the 20 samples were not measured by themselves here. In the prototype commitments alone gave 570 of 720, against 528, and the 20 samples 102 of 180, against 89.

## Strata, without the prototype's holes

The prototype put the stratum in the hint, which colluding seats can supply, together with a saved share that lowered the reservation.

- It is now a field of the sentinel's record, and counts only while one sponsor accuses.
- The ledger reads no saving from it. It commits the follow-up from the median claim of the first jury.
- A seat computes the stratum's share itself, and ignores one above a half: refuting a stratum of 90% takes 120 served samples.
- The stratum "only while it refuses everybody" saved 6,000 messages for a periodic dropper, and is not built. A dropper that reads it and then refuses by key would quadruple each seat's wait for its first miss.

## What failed

- **A floor of the sponsors' allowance beyond their own accounts.** A sponsor could repeat it without limit; `TestClosureLeavesAnotherSponsorItsAuditAllowance` found that.
- **Unpaired samples of lateness.** They eject `late/constant` as well (6 of 9, against 5), and `late/periodic` far less (2, against 7).
- **Reserving a running jury's worst case,** in the prototype: 363 of 540, against 474.
- **A wrong guess: that larger first juries help,** since they lengthen the window. In a wave the pool decides, and each step down in size gained.

## The window itself

An outage that overlaps a confirmation `[u, v]` may start at `u - T`, and the next at `u + 2 T`. A longer window needs another promise, or a later `u`, which only another jury supplies.
Counting both juries' misses together would span two allowances. Neither was built.

## What is left

In the wave a late dropper costs 25,000 messages or more, and one that refuses periodically 11,000, with its seats' surveys. The juries spend about 270,000 of the 430,000, and the pool is empty at the end, so most misses are cases that were never admitted.

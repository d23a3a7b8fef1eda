# The age and the size of the live state

## Problem

Departed relays and closed streams stayed in the state for ever. A snapshot gained 4 MB a day, and at 2% churn an epoch the 1,048,576 relay IDs ran out after 60 days.
At 60,000 relays and 400,000 streams a settlement paused the ledger for 2.5 s.

## Removal (rules 4)

Once in each epoch, a seal moves ended records into an event, which the archive indexes. It runs in the epoch's second half, so it adds nothing to the settlement's pause, and only
while no draw is pending, so no draw needs to tolerate a missing record. [docs/ledger-rules.md](../docs/ledger-rules.md#live-state) has the conditions.

| Option | Why not |
|---|---|
| Reuse IDs | Tickets, cases, statements and users' scripts name them |
| Leave a nil in the dense slices | 8 bytes for each ID ever given, and 25 in each settlement's working arrays: 50 MB and 160 MB after a year |
| Keep a day of ended records | At 2% an epoch that is 288% of the live ones |
| Keep removed node keys | 200 MB a year. A join needs the key's signature and a new stake anyway |
| Forget the sponsors of publisher keys too | Another sponsor could then make a publisher that still runs publish to its stream. At first all stayed, which is 1.9 GB a year if each stream has its own. Now a sponsor keeps its last 64, and one more for each 16 streams |
| Remove empty accounts | A re-signed retry of the transfer that emptied one would be refused as unknown, and accounts with money stay anyway |
| **A table by ascending ID, with a map for the rows after the first gap** | Chosen. Replays of old rules never use the map, and a scan's arrays are indexed by row |

`TestChurnDoesNotGrowTheLiveState` replaces 2% of the relays and streams in each epoch, and compares the snapshot with that of the same network after five epochs without churn.
Each stream has a rate, an audience and a run.

| Relays | Epochs | New | Afterwards | Growth |
|---|---|---|---|---|
| 150 | 300 | 242,512 B | 275,009 B | 13.4% |
| 150 | 52,560, a year: 157,830 relay IDs and 1,052,200 stream IDs | 242,512 B | 287,227 B | 18.4% |

The year takes 14 minutes with `-churn-relays 150 -churn-epochs 52560`. Those two rows had one publisher key. With a key for each stream and the present code, that year goes from 291,512 to 345,424 B, **18.5%**. The test process's heap, which is tiny, goes from 4.9 to 6.1 MiB.

A year of 6,000 relays would take 16 hours. `-churn-relays 6000 -churn-epochs 400 -churn-skipped-epochs 52160` instead ends at a year's IDs, after eight replacements of everything, with a key for each stream:
the snapshot grows from 11,955,911 to 14,006,122 B, **17.1%**, and the process's heap from 100.7 to 120.4 MiB, 19.6%. That run omits one byte in each number of an epoch or a round.

Most of the growth does not depend on age: half an hour of closed streams, and the relays that are unbonding. The rest is the width of larger IDs.
The first measurement was 28%, with streams that had no reports and no run. With reports it was 24%, of which 5 points were each relay's last eight unpaid periods, which rules 4 do not need.
A year then ended at 23.1%, with each closed stream kept for an hour, a transaction's longest life. One change number for each sponsor now orders a delayed creation against every removed closure, and only
a stream with an unended run waits for its `max_offline`. From then on the test's publishers end nine runs in ten, as real ones do; before, they ended none.

## The settlement's pause

`go test ./internal/ledger/state -run xxx -bench Epoch -benchtime 1x`, `GOMAXPROCS=4`, on an otherwise idle AMD EPYC, three alternating runs. Each entry includes the encoding and hashing of
its outcome, but no disk. Medians and ranges, in ms:

| Longest entry | Before | After |
|---|---|---|
| Settlement, 6,000 relays and 40,000 streams | 140 (139 to 145) | 74 (72 to 84) |
| Settlement, ten times that | 3,480 (3,200 to 3,586) | 946 (863 to 1,336) |
| Rebalancing reveal, ten times | 590 (485 to 747) | 474 (362 to 482) |

"Before" already has the new pay rule and the tables. The scans waited for one relay record at each of 3.2 million positions, twice: for the network's deliveries (45% of a profile), and for each
sponsor's part of the pay (14%). Both now read arrays by row. The two changes were timed only together.

Two later changes, on a shared machine with the state restored before each of four runs, and with equal hashes before and after:

| Entry at ten times the size, ms | Before | After |
|---|---|---|
| Settlement: rows found in a bitmap with running counts instead of a map, and one record for each row | 964 to 1,103 | 831 to 953, and 1,345 once at load 160 |
| Rebalancing reveal: positions indexed by a counting sort | 259 to 349 | 98 to 162 |

**The target of 250 ms is missed for the settlement.** What is left is flat, and waits for memory. In ms: charging the streams 400, encoding and hashing 23 MB 135, a review that falls on the same seal 100, and
four passes over the relays and the start of the next epoch 190. A snapshot's capture takes 255.

| Option | Pause (computed from the profile) | Why not |
|---|---|---|
| Tune further | About 550 ms | |
| Charge streams on every core, [built later](#on-every-core) | About 270 ms at any number of cores | The passes over the relays, the carried rounding, the hash and the write stay serial |
| Compute the charges ahead, and check them at the boundary | About 270 ms | The rounding makes each stream depend on all earlier ones |
| Slices, with the ledger's time held at the epoch's end | About 200 ms | See below |

Slices are the only option that reaches the target. The first design said that evidence would simply wait. A check against the code found more:

- A slice cannot be a seal: twelve more rounds would count toward every relay's absence. It needs an entry kind of its own, and a driver for it.
- A publisher's report that arrives between a stream's charge and the epoch's start would be marked as settled and never paid. Each slice must therefore also refund and restart its streams.
- The relays' earnings, the late payments and the reported time of each sponsor must be in snapshots, and the books must reconcile between two slices.
- The archive, `GetSettlement`, statements and both checkers must join the slices' charges, and no simulation would reach that path without a parameter for the slice's size.

That is about 400 lines in the code that moves money (guessed), for one pause of under a second in ten minutes, at ten times the required size.

### Tuning, a second time

With a [budget](sponsor-budget.md) that refills every deposit, idle, `-bench Epoch -benchtime 3x`, three alternating runs, in ms:

| Code | 40,000 streams | 400,000 |
|---|---|---|
| As it is | 71; 77; 67 | 682; 812; 731 |
| Rounding reads each relay's carry once, three more passes prefetch, and two are merged into others | 76; 86; 62 | 772; 789; 844 |

**It gained nothing, and was dropped.** On a state that had just been restored, with the collector idle, the same change had taken 700 ms to 560 to 630, with equal hashes. That harness misled: a restored heap is laid out in scan order.
Moving the review to the next seal would save 130 ms in the benchmark, whose rounds are exact, and in only one of 30 real settlements.

A review by a model that wrote none of this saw no way to 250 ms in much less than the slices' 400 lines, and advised against a path through the money code that no network under 50,000 streams would ever run.
Letting only transfers overtake a settlement would improve the probe and nothing else. After an outage, `maxMovementsPerSeal` already keeps a seal to one settlement at this size.

### On every core

Only the rounding makes a stream depend on the earlier ones. Groups of 2,048 streams are therefore measured in parallel, rounded in order on one core, and listed in parallel. The budgets' funding, the passes over the relays,
a review's scans and the encoding of the charges are divided likewise. No rule changed: the released digests hold, 160 random histories of rules 3 and 4 gave the same digests as before, and a test compares groups of 1 and 3 records with the default.

| 400,000 streams, ms | Before | After (90eeaf21) |
|---|---|---|
| Idle, 32 cores: one run each, the median of three settlements | 722 | 506 |
| Idle, `GOMAXPROCS=4` | | 421 |
| Five cores of a busy machine, alternating | 881; 1,230; 909 | 560; 631; 515 |
| The longest reveal in those runs, which is 110 against 112 when idle | 86; 84; 89 | 128; 157; 118 |

Two steps were timed apart, on a busy machine of 17 cores. The groups, the budgets and the relays' passes took 1,170 ms to 678. The court's sum of unconfirmed traffic, the sponsors' pay, the encoding and a rounding without branches took that to 603.

**The target of 250 ms is still missed,** and the change added 300 lines. What stays on one core, in ms of that busy machine: the rounding 110, paying the relays 90, two passes for the event's size and the other events 60, and the hash 20.
A node also computes the payments' root, and writes 23 MB. Slices remain the only design that reaches the target.

- **Wrong guess: 270 to 300 ms, and less with more cores.** 32 cores were slower than 4. That is untraced. The rounding reads what other cores have just written, and each core that records the sponsors' pay reads every charge.
- **Wrong guess: that mispredicted branches were half of the rounding.** Removing them gained about a tenth, which is within the noise.

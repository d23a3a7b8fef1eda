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
| Forget the sponsors of publisher keys too | Another sponsor could then make a publisher that still runs publish to its stream. They stay, so a sponsor that uses a new key for each stream still grows the state |
| **A table by ascending ID, with a map for the rows after the first gap** | Chosen. Replays of old rules never use the map, and a scan's arrays are indexed by row |

`TestChurnDoesNotGrowTheLiveState` replaces 2% of the relays and streams in each epoch, and compares the snapshot with that of the same network after five epochs without churn.
Each stream has a rate, an audience and a run.

| Relays | Epochs | New | Afterwards | Growth |
|---|---|---|---|---|
| 150 | 300 | 242,512 B | 275,009 B | 13.4% |
| 150 | 52,560, a year: 157,830 relay IDs and 1,052,200 stream IDs | 242,512 B | 287,227 B | 18.4% |

The year takes 14 minutes with `-churn-relays 150 -churn-epochs 52560`. It was not run with 6,000 relays, and the heap was not measured.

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

**The target of 250 ms is missed.** What is left is flat: dividing and listing the shares 40%, the rows' map 10%, the start of the next epoch 11%, encoding 11%, and the relays' sets of time 7%.
The best that one thread could do with this memory layout is about 300 ms (computed), so the settlement must be sliced.

**Not built: slices.** Under rules 4 a stream's charge depends only on its tenures and on the evidence, so it can be computed in a later entry. The ledger's time would stay at the epoch's end, as in
a catch-up, and evidence would wait meanwhile. Slicing only the computation is not enough: the last entry would still pay 60,000 relays and encode 35 MB, about 300 ms. Each slice must emit its own charges,
which the archive, `GetSettlement`, statements and the checkers must then join. The rebalancing draw and the snapshot's capture need slices too.

The archive's `ListRelayQuality` still visits every group of relay IDs up to the highest.

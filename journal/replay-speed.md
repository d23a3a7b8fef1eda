# Speed of a replay under rules 2

## Problem

Verifying a full-scale day took 117 s, against 45 s in the first release and a target of 60 s. Signatures are checked on other cores, so
the serial replay is the limit.

## Roofline

In each epoch, rules 2 copy every stream for ten rebalancing draws, and every relay for each draw, those for vacancies included. A day then
visits about 60 million streams, each behind four dependent cache misses. At 100 ns a miss that alone is 24 s. Few instructions are involved.

## Options

`go test ./verifier -run '^$' -bench FullScale -benchtime 1x -cpu 4 -epochs 16 -export FILE`, shared, at load 100 to 310. The figure is
the CPU time of the serial replay. Other work evicted the shared cache throughout, which such a replay is sensitive to.

| change | s | verdict |
|---|---|---|
| None | 11.9; 10.9 | |
| Read 32 records ahead in draws and settlements | 9.8 | Kept |
| Also in presence reports, and move a relay within the pool instead of deleting and inserting it | 9.7; 9.0; 10.1; 9.6; 9.2; 10.2 | Kept: their share of the profile fell from 14% to 9% |
| That, with reading ahead in traffic reports and a compact index of positions | 9.6; 9.7 | Dropped |
| That, with a tighter bound in the search for the weight level | 10.2 | Dropped |
| The same, with copies on four goroutines | 9.9, and more wall time | Dropped |
| Reused arrays for the draw | 9.8; 8.9 | Dropped |
| The first release, on its own export | 4.7 | |

A whole day then took 85 s of serial CPU time, and 142 s of wall time at load 100 to 160. **The target is not met on a shared machine.** Draws take
30 s, the ends of epochs 15 s, transactions 16 s and presence 10 s. Fewer or smaller rebalancing draws would gain most, but change the rules, and are untried.

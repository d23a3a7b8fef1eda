# Slow commands

## Problem

The target is 1 s for each command at 6,000 relays and 40,000 streams. `relay earnings --owner` took 15 s and a day's `sponsor statement` 4 s. In the [full-scale run](where-the-time-goes.md), creating the streams took 25 s and reading the final state 37 s.

## Causes

- Earnings are stored in groups of 32 relays. One call for each relay decoded every group 32 times.
- Every list waited for one call before it made the next, and each answer needs two members.

## Changes

`ListEarnings` takes several relays. `concatenateItems` starts eight sources ahead, each up to its first item, so memory stays bounded; `case list --owner` and `relay quality --owner` use it too.
A statement's period is divided into parts of two pages.

`BenchmarkCommands` with `-epochs 48`, one node and the command on six cores of a shared machine, one run each. Both changes were timed only together.

| Command | Lines | Before, s | After, s |
|---|---|---|---|
| `relay earnings --owner`, 6,000 relays | 288,000 | 44.7 | 2.0 |
| The same for one epoch | 6,000 | 8.3 | 0.74 |
| `sponsor statement` | 1,920,000 | 4.3 | 2.4 |
| `sponsor statement --by-stream` | 40,000 | 2.9 | 1.6 |

The reasons for lower pay, which were added just afterwards, read two earlier epochs for each relay by itself, and took a day's 864,000 lines to 14 s. They now read them once for the call: 4.0 s, and 0.26 s for one epoch.
The benchmark's own 6,000 relays had also kept sending keepalives in its process, which doubled a statement's time; they now stop first. The table above still includes them.
A day's statement then takes 4.0 to 5.8 s at a load of over 100, against 3.9 to 4.4 s earlier on a quieter machine. So no gain is shown for the full listing on loopback, where formatting its 5.8 million lines is the limit. By stream it takes 1.8 s, against 3.5 s.

What is left follows the number of lines. Summing a statement on the node would hold one query for the whole period, beyond its timeout for a month.

The simulator now reads relays, streams and 240 balances at once, and creates 1,000 streams with each transaction instead of 500. Those transactions stay serial, because the plan fixes the IDs, and `stream import` keeps a file's order for
the same reason. Between sites, 40 of them at four round trips each still take about 11 s (computed).

## The first assignment

While 40,000 streams were first assigned to 3,000 watching relays, a node spent 46% of its time on their updates, and most of that on copies: of each relay's endpoint for each route, and of each route again to compact it.
Routes now share one immutable endpoint for each relay, and are compacted in place. On a shared machine, the five nodes' time from the first creation to the last view fell from 48.9 and 50.5 s to 32.6 s. The two changes were timed only together.
The draw itself is one entry of 0.6 s, of which a quarter is the binary search of the weights.

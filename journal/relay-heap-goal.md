# The collector's headroom beside a relay's history

**Problem.** Go lets the heap grow to twice its live size. With 40 streams of 16 KiB messages and no subscriber, `history_mib = 64`
added 148 MiB of resident memory, and the default of 256 added 594 MiB. A container that is sized by the setting would be killed.

| Option | Memory added at 64 MiB | Why not |
|---|---|---|
| Document `GOMEMLIMIT` | 80 MiB at a limit of 96 | The default stays wrong |
| Set a fixed memory limit | Not measured | The heap also holds up to 16,000 connections. Above the limit the collector takes half of the CPU |
| Set a fixed `GOGC=25` | Not measured | A relay with many connections and little history would collect four times as often |
| Keep half of `history_mib` | Not measured | Halves the time for which a subscriber can repair |
| Recompute `GOGC` after each collection; headroom of a quarter of the history | 93 MiB | See below |
| The same with an eighth, and never less than the scannable heap (chosen) | 88 MiB | |

Each figure is one run on a busy host.

**Choice.** Headroom pays for marking, and the bytes of a batch have no pointers to mark. `internal/platform/heapgoal` therefore gives
the heap the largest of: its live bytes beyond the history's limit, its scannable bytes, and an eighth of that limit; and never more than
the default. `GOGC` in the environment turns this off.

**Wrong guess.** A quarter was expected to add 80 MiB. The allocator rounds a batch of just over 16 KiB up to 18 KiB, which is the likely rest.

**Cost.** Five relays carried the same 200 streams at once, with a full history of 64 MiB and no subscriber, on a busy host. Two had `GOGC=100`. Over 40 s:

| Traffic | `GOGC=100`: CPU, collections, peak memory | Chosen |
|---|---|---|
| 5,000 messages/s of 200 B | 8.88 and 8.93 s, 9, 186 MiB | 9.35 to 9.43 s, 96, 127 MiB |
| 2,000 messages/s of 4,000 B | 5.98 and 6.00 s, 9, 180 MiB | 6.49 to 6.55 s, 108, 123 MiB |

That is 1.3% of one core, or 5% to 9% of a relay that only receives. Set `GOGC=100` where memory is plentiful. The cost with subscribers was not measured.

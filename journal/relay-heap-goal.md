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

**Not measured.** The CPU time of the additional collections with a full history.

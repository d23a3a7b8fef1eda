# The size of the data path

## Problem

[Registered runs](registered-runs.md) were to leave the publisher, relay and subscriber 1,500 lines shorter than the third release (befb9ec): 16,870 lines. **They have 19,944** at commit a050a4fd. The count
is that of the Go files without tests in `publisher`, `subscriber`, `internal/stream` without `issuerclient`, and `internal/protocol/{wire,runlog}`.

## What the lines are

Each file counts toward one row, so a feature's lines in shared files are in the last four.

| Feature | befb9ec | Now | Change |
|---|---|---|---|
| Ordering of runs: elections, witnesses, branches and polls; now the run log, leases and registration | 2,294 | 1,134 | -1,160 |
| Reports of rates and of service in an outage | 806 | 696 | -110 |
| Less CPU time: rounds, [held writes and chains](latency-budget.md), [reads in `Next`](subscriber-wake-ups.md) | 166 | 749 | +583 |
| [Last values](last-values.md), `--since` and cursor files | 0 | 534 | +534 |
| [Watchlists](watchlists.md) and listings | 0 | 525 | +525 |
| [Routes in the stream](routes-in-the-stream.md), [revocation](revocation.md), an [idle relay's](idle-relay.md) checks | 0 | 253 | +253 |
| [Overload](overload.md) | 0 | 188 | +188 |
| The rest of the publisher | 2,514 | 2,700 | +186 |
| The rest of the relay | 6,044 | 6,182 | +138 |
| The rest of the subscriber | 5,379 | 5,759 | +380 |
| The rest of the wire format | 1,167 | 1,224 | +57 |
| All | 18,370 | 19,944 | +1,574 |

Wire 3 removed 1,803 lines when it landed. The five rows of later features have added 2,083, and the shared files have grown with those and with bug fixes.

## The search for lines to delete

| Method | Found |
|---|---|
| `deadcode` from both commands | Only `publisher.Connect` and its methods, which are public |
| Functions, constants and fields that no product code reads, by a type-checked scan | A method that only tests called, and a field: 6 lines, deleted. The rest are public, implement an interface, or are what tests and the simulator observe |
| Repeated runs of four or more lines | Imports and lists of constants |
| Code for an earlier wire or program | None; two public fields remain for compatibility |
| Blocks of the publisher's and relay's cores that neither their tests, the publisher's nor the stream simulation execute | 13, each a needed case |

These would delete a mechanism, and were rejected by reading:

| Candidate | Lines | Why it stays |
|---|---|---|
| The publisher's resending of a replaced secret | 81 | It is the only source if the key was replaced without `sponsor register`, or was never [escrowed](bugs/fixed/replaced-secret-lost-everywhere.md) |
| One estimate of a stream's rate, in place of a window and a moving average | About 70 | The audit's budget follows that rate, so every trial would need repeating |
| The ring of peers for short deadlines, or the trials of a late link | 115; 103 | Each keeps an honest relay timely where the other cannot |

Together they are an eighth of the excess. The target cannot be met without removing features.

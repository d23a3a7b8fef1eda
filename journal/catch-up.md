# Catch-up by replay

## Problem

A node that the leader's log no longer reached, which takes 32 to 64 minutes of downtime at full scale, received a snapshot: the state, then every record.

- It staged a second copy of the history. After missing 1,502 transfers on a disk that was 75% full, it exited at six of six starts.
- The state was captured first. A transfer that outlasted six snapshot intervals was obsolete on arrival, so a wiped node on a throttled link loaded four to six
  whole histories in a row.
- No root covers a state. One member could send the true history with edited balances, and the receiver's records would still agree with everybody's.

## Design

1. The receiver states its head: a record count and a root. The sender checks that against its own history.
2. The sender streams the records up to its applied end, and repeats that for as long as the remainder shrinks. It then names the log position of that end. It captures no state.
3. The receiver replays the records on a copy of its machine. It checks each transaction's signature and each outcome. Of each MiB's reveals it checks the last under each key, which
   signs the others. Equal roots then imply equal states, and a node already answers only from a root that a majority shares.
4. Checked records go into the history's files, after the applied length. If the log applies a record meanwhile, the transfer's next write fails, so it overwrites nothing.
5. The copy is saved after each 256 MiB and at each interruption. The next transfer, from any leader, starts there. If that leader has another history, the copy is discarded.
6. The copy becomes an ordinary local snapshot, which Raft installs.

An older release's full snapshot takes the same path: its state is ignored and its known records are skipped.

## Options

| Option | Why not |
|---|---|
| Send the missing records, then the state | The first design. An independent review showed that its root check compares the sender with itself |
| A second member vouches for the state's hash | Of three nodes, the leader and the lagging one could not continue while the third is down |
| Replay on the live machine | An interrupted transfer leaves it between two log positions |
| Keep more of the log | It is in memory, and a wiped node needs all of it |

## Measurements

Three processes with two cores each, a tenth of the full scale, and a snapshot interval of 0.5 MB, on a shared machine.

| Case | Before | After |
|---|---|---|
| 1,504 missed records, 15 MB used and 5 MB free | Exits at each start | Serves after 0.4 s; the directory peaks at 16 MB |
| Wiped, 19 MB at 1 MB/s, 300 entries a second | Never serves | Serves after 19.2 s, with one transfer |
| Replay of a full-scale hour with the network's set-up, 52 MB, on four cores | | 6.0 s; `BenchmarkCatchUpAtFullScale` now repeats that |

## An empty node

Replay is slower than copying: 81 s against 12 s for 72 full-scale epochs, both with compression. An empty node in a ledger of a year would replay for 16 hours, with one copy
fewer all that time. The members therefore exchange their attestations of the newest [saved state](small-proofs.md#signed-states), and a sender begins with that state once a majority has
attested it. The receiver verifies it from the genesis, stores the records before it, and compares their root. The saved progress holds the state and the tree of the stored records, so
any sender continues the copy.

Only an empty node accepts such a state, because those records are on its disk before they are checked. A node that has lagged for a month replays for 80 minutes, or is wiped first.

# Watches for 6,000 relays

## Problem

Every relay needs its routes and cases within a round of a change, from any node, also after a reconnection. One
settlement changes all 6,000 relay records at once, and a node's death moves 1,200 watchers to the others at once.

## Options

| Option | Outcome |
|---|---|
| Send every event to every watcher, filter in the client | Rejected on paper: a settlement is about 2 MB, times 6,000 |
| A bounded queue of changes for each watcher | Rejected on paper: a full queue needs a second code path that resynchronizes, and resumption on another node a third |
| Stamp each record with the version of its last change; a woken watcher compares | Chosen. First update, increment, slow reader and resumption are one comparison, and nothing is queued |

The version is the history's record count, which is equal on every node and survives snapshots; the Raft index is not
part of the state. Watchers are indexed by the key in their filter, so one can wait for a key that has not joined yet.

## What went wrong

- **A version is not unique after a restore from backup.** The restored ledger counts through the same numbers again, so
  a watcher could resume at "its" version and keep a route that no longer existed. A resumption now also names the
  ledger time of that version, and gets everything anew when the two disagree.
- **A stale sponsor record, which I misdiagnosed.** The model test (`internal/view/model_test.go`) failed after 80 random
  histories. I guessed that a change of sentinel addresses marks no route as changed, and wrote a fix for that (184d87c).
  The test failed again. The minimal history showed the cause: a snapshot restore zeroes the version stamps, and zero was
  also what the watcher had recorded as sent. Read the shrunk case before forming a theory.
- **A scan of every open case for each update.** Harmless in the first benchmark, which had no cases; a flag storm queues
  about 3,000. The hub now indexes cases by relay.
- **Anonymous callers could take every watcher slot.** A funded key now has four of its own.

## Detecting a useless node

A node that is cut off still answers pings and would send heartbeats forever. Each node therefore passes a read barrier
four times a second, and ends its watches after 2.5 s without one: longer than an election, so that an election moves no
watcher. A frozen node is found by the client, after two missed heartbeats and a second.

## Measured

`bench-settlement --epoch 10s` at 79a666e: 6,000 relays, each with its own TLS connection, on five nodes of two cores, on
an otherwise idle machine. Times are from the epoch's end.

| Leader at the close | Acknowledged | Last relay's view |
|---|---|---|
| Healthy | 175 / 250 / 149 ms | 144 / 151 / 152 ms |
| Killed | 485 / 679 ms | 414 / 607 ms |
| Frozen | 1,242 ms | 3,022 ms |

The frozen node's own watchers wait for their heartbeat timeout, which is 3 s here and 11 s with 600 s epochs. Shorter
heartbeats would cost packets all the time to shorten a rare delay. A keepalive and a heartbeat every second from every
relay took half a core on each node.

## Reserved capacity

Funded keys had four watches of their own, but only relays presented a key: sponsor daemons, publishers and the command
were anonymous, and exports and large requests had no reserve. With the shared slots full, a publisher did not start and
a relay's export was refused (`internal/ledger/node/quota_test.go`).

One quota type now gives each key a reserve for all three. An equal reserve for every funded key was rejected by
arithmetic: 2,400 colluding relays with 4 MiB of requests each would hold 9.4 GiB. Keys that money can buy share a capped
pool, and only those that the admin admits have large reserves.
Lists had the same fault: issuers and sentinels waited for the two shared scan slots, and now have two of their own.

## Woken watchers take turns

In a full-scale run two nodes lost contact with a majority for under a second while the network started. One entry can wake thousands of watchers, and consensus then waits behind them in the scheduler's queue.
Each update now passes the [overload gate](overload-gate.md). `bench-settlement --relays 3000 --epoch 600s`, idle, alternating:

| Phase | Duration without; with, s | Transfers' p99 without; with, ms |
|---|---|---|
| Create and assign 40,000 streams | 9.9, 4.4, 5.6; 3.7, 5.1, 2.1 | 7,282, 2,861, 2,638; 2,509, 1,864, 1,923 |
| Start 160 publishers and ten sponsor daemons | 3.1, 3.0, 2.7; 2.2, 2.8, 1.9 | 768, 932, 981; 704, 716, 802 |

The remaining two seconds were not profiled. The reveal that fills about 300,000 positions in one entry is the likely cause. The loss of contact itself was not reproduced.

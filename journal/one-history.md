# One history: lineages, claims and introductions

## Problem

Real processes of the first release forked in three ways, while `ledger status` looked healthy:

| Steps | Result |
|---|---|
| Grow from 3 to 7 nodes, wipe nodes 1 to 3 | They started a second ledger, and an acknowledged 5,000 read 0 |
| Restore every node, then start one on its old directory | It served 5,010 where the others served 17 |
| Pause a node, let a clone acknowledge a transfer, resume the original | The transfer was lost |

One lost host of five and two restarts also stopped the ledger for good. The options below were compared by argument,
unless a test or seed is named.

## Who starts a log

| Option | Result |
|---|---|
| A `--bootstrap` flag on `ledger run` | It stays in the unit file, so the next wipe starts a history again |
| `ledger init` on every founder, with an ID derived from the genesis | A second init has the same ID, and Raft splices two logs whose terms and indexes match |
| **`ledger init` or `restore` on one node, with a random ID** | Chosen. Emptying the other directories is the administrator's consent |

A node on another lineage's directory waits and says why. It does not set the directory aside, which may be the only
copy of what a restore dropped. Lineages are ordered by start time and not by a counter, because a second restore from
an older backup would get a lower number.

## Clones

My first idea was for each peer to remember the incarnations that it has seen replaced. A peer that was cut off, or has
restarted, never saw the replacement. My second was to name the incarnation in the admission entry, but an admission by
all voters writes none. A generation that a majority must accept first covers both, for up to two more round trips at a
start. The superseded process recovers in place and does not exit, because a dead process's delayed claim can also
supersede it.

## Founders on old disks

An explicit start does nothing for founders whose disks are *rolled back* to before the growth: they hold a history and
list only one another.

| Option | Result |
|---|---|
| Wait when any unknown key dials | Anyone who reaches the peer port can stop a recovery |
| The newer member shows the admin's transaction | Needs the chain of admin keys too |
| **It shows the founder's own earlier signature** | Chosen. Wiped founders now also rejoin without a `members` setting |

Founders that are also cut off from every newer member cannot know, by any protocol.

The simulation found a gap in my version (seeds 27, 145, 301, 325 and 380 of 600): founders on directories from before
both a restore and the growth admitted one another. Honouring introductions of a newer lineage did not cure it, because
those founders had a member list, so the newer members were known peers that refused them and never introduced
themselves. A refusal by a newer lineage now blocks admission too.

## Ways back

`--lost-members` is the old advice to start the lost key on an empty directory, without the key. It needs no new
lineage. Continuing from a minority of disks used to be automatic and silent, and now takes `salvage` and `restore`.
Salvage applies entries beyond the stored commit index, which lags: with that line removed, seed 49 lost applied records
although a majority of directories was intact.

## A fork that is already running

Introductions only blocked an admission. Founders that had admitted one another kept serving after a newer member reached
them, and exchanged Raft messages with it.

| How a running node knows | Result |
|---|---|
| Any introduction newer than its membership | Also true of a lagging follower |
| One that is newer than its admission's floor | Also true of a paused original whose clone saw the change |
| **A linearizable read still lacks the introduced membership** | Chosen. Only a second quorum can answer such a read |

The node stays up to report the fork, and marks its directory: after an exit, systemd would start the same fork again.
My first version let each founder make its own read, so the last one had no quorum and never knew. It now takes the
evidence of a node with the same membership.

Nodes and fresh clients use their configured members only when a *majority* of them is unknown to the history. Any
unknown member would refuse the guide's own procedure, which lists a member before it is added. Within the fault bound,
the founders are a minority, so a current list always has that majority.

# Recovery of a ledger node whose disk may be old

## Problem

Raft assumes that a synced vote or entry is never forgotten. A ledger node may come back with an empty, rolled-back,
torn or corrupt disk, and a rolled-back disk looks healthy. Reading `raft.go` of go.etcd.io/raft/v3 v3.7.0 showed what
happens then: a heartbeat carries `min(Match, commit)`, so a follower that lost its tail panics in `commitTo`; `Match`
never decreases within a term, so the leader never resends; and with no leader the node simply votes again.

A restart of the whole cluster and the first start must need no operator.

## Options

| Option | Result (by argument, unless a test is named) |
|---|---|
| A marker file or counter on the disk | Detects an empty disk, never a rolled-back one |
| Rejoin under a new Raft ID | Needs a quorum to change the membership, so a whole-cluster restart never recovers |
| Wait one election timeout before voting | A paused candidate holds a vote for any length of time |
| Ask a majority for their term and last entry | Unsafe, see below. Planted in the simulation, it failed within the first 10 seeds |
| Force a new term on every restart | Safe, but each restart costs an election, and a crash-looping node stalls the ledger. Not built |
| Crash vectors: every message lists every member's incarnation | Safe, but needs increasing incarnation numbers, which must themselves be recovered from a quorum. Not built |
| **Admission by a committed entry, or else by all voters** | Chosen. docs/replication.md has the argument |

Asking a majority was my first guess. With five nodes, X votes for C in term 7, and only those two know of term 7. X
restarts, hears term 6 from A, B and D, and votes for A in term 7. D now votes for C. Both A and C have three votes.
The same happens to an acknowledgement that is still in flight. A majority's answer says nothing about what a
minority is about to complete. A *committed entry* does, because it changes how that majority votes afterwards.

## Fault bound and its price

The rule is safe while at most a minority of voters has lost data and not recovered yet. Without a leader, a set R of
reporters is enough only if every majority meets R in a node that lost nothing: |R| >= n - q + a + 1, for a quorum q
and a nodes with lost data. For n = 5 that is 4 reporters if a = 1, and all 5 if a = 2.

I chose a = the whole minority. The price is that a restart of a majority waits for every member. With a = 1 it would
tolerate one dead host, but two bad disks in one power failure could silently lose a settlement. Waiting costs time,
not an answer, and the way out needs no unsafe switch: start the dead node's key on an empty directory. That counts as
one of the a nodes.

## What the first version of the rule got wrong

Each was found on paper while writing the code. Each has a scripted test in `consensus/recovery_test.go`, and I
checked with a build overlay that the test fails without its fix.

1. **One pass over all voters is not enough.** Z reports before it receives an entry; the leader commits it with Z and
   X's forgotten acknowledgement, loses its own disk, and then reports. Nobody mentioned the entry. The collection now
   starts again whenever a voter's incarnation changes.
2. **Resetting the leader's `Match`.** The library has no call for it. Removing and adding the member in one
   `ConfChangeV2` enters a joint configuration and keeps the progress. Doing it in two steps is unsafe for an even
   number of voters: the library recomputes the commit index in between, and 2 of 4 are a majority of 3. A placeholder
   voter that has acknowledged nothing is now added around the two steps.
3. **A floor that nobody holds.** Reports include unsynced entries. If their only holder loses power, no candidate
   reaches the floor, for good. A node without a leader keeps collecting, and takes the lower floor.
4. **A promoted learner with the longest log** may not know that its promotion is committed, so it never campaigns,
   and nobody else reaches the floor. Reports now carry the commit position.

One more came from reading `rawnode.go`: with asynchronous storage writes the library sends `MsgVote` before the
candidate's term is synced. The core holds it back.

## Consequence for storage

Because any old state is safe, storage needs no repair protocol. A bad checksum truncates the log, a bad snapshot
empties the directory, and both are just an old disk. Only a failed checksum or a damaged history allows that. An
intact file of another version or network stops the start, or one bad upgrade would wipe every node.

## Later corrections

A first start without an operator was a mistake, and so was discarding a directory for one damaged record. See
[one-history](one-history.md) and [history-scrub](history-scrub.md).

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

## The rule, and why it is safe

A node cannot detect a rolled-back disk, so it distrusts its disk after every start. It draws a random *incarnation*,
which every message carries, and ignores Raft messages until it is *admitted*. Admission gives it two bounds:

| Bound | Effect |
|---|---|
| Fence term | The node moves to that term, so it accepts nothing from an earlier leader. It votes only in later terms |
| Floor, a log position | The node votes only for a log, its own included, that is at least this up to date |

It signs and answers once it has applied its log up to the floor and knows a leader. A leader that sees a new
incarnation forgets what the old one had acknowledged, and a node drops messages addressed to an earlier incarnation.

**Admission by the leader.** The leader appends an empty entry. Once a majority that excludes the node has committed
it, its term is the fence and its position the floor. This is safe whatever the node has forgotten:

- No later term had a leader before the restart. Its voters would overlap that majority, and would have refused the
  entry. So every entry that the node acknowledged and that can still be committed precedes the floor.
- A campaign that received a forgotten vote began before the entry existed. Each member of that majority either holds
  the entry and refuses the candidate, or voted first and would have refused the entry. The campaign cannot succeed.

**Admission by all voters.** Without a leader, the node collects every voter's term and last log position, synced or
not. The highest term is the fence and the highest position the floor. The collection starts again whenever a voter's
incarnation changes.

- A candidate or leader that still counts a forgotten message is itself a voter, and reports that term and entry.
- Whatever an earlier incarnation completed, an election or a commit, is on a majority. One node of that majority
  has lost nothing, and reports after the completion because the collection started again.

The voters are those of the newest membership that any reporter knows to be committed, and any member that a pending
change promotes. A node therefore waits for a missing voter, which may hold the only copy of an acknowledged command.

**Clones.** A process *claims* its member with a generation above any that its peers know, and peers ignore lower
claims. It asks for admission only after a majority of the voters, not counting it, has accepted the claim, so no other
process with its key can complete a quorum. A superseded process takes a new incarnation and recovers again.

**Forgotten members.** Each node signs an *introduction* for every other member, which that member stores and presents
when it dials. A node accepts its own signature for a membership that is newer than its disk, and is not admitted until
it has learned that membership.

### Forks of old disks

| Who knows more | Effect |
|---|---|
| A node whose `members` setting has a majority that its disk lacks | It is not admitted until enough of them answer, or are declared lost |
| A client that has seen a later record, or whose members have such a majority | The fork [refuses it](../docs/api.md#forks-and-restores), and it tries the other nodes |
| A newer member that reaches one node of a running fork | That node makes a linearizable read. A read that lacks the introduced membership proves a second quorum, so the node stops voting and answering, reports the fork, and passes the introduction to the others. The file `forked` keeps its directory from starting again |

### Commands are applied once

Any node accepts commands. It packs them into batches, one log entry each, and forwards them to the leader. A batch
can enter the log only in the term for which it was made, and only after its proposer's earlier batches. The proposer
therefore learns for certain when one is lost, and proposes its commands again: none is applied twice. No command is
sent later than 5 s after its submission. One that was sent waits for its outcome however slow the replication is, and
fails as unavailable only after 2 s without a leader. It may then still be applied.

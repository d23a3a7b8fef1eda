# Noticing a history that differs

## Problem

A rolling upgrade to a build with other rounding changed settled epochs from 400 to 401: each node replayed its log, got
other records, and served them. Nothing tied the archive to the history, or a client to what it had seen.

## Between nodes

| Option | Result (by argument, unless a test is named) |
|---|---|
| The leader puts its root in each seal | A diverged leader writes an entry that stops every correct node at each replay |
| A majority confirms the root before each answer | Rejected at first for its round trip, and built later (below) |
| Check every reveal's signature | A replay of one snapshot interval holds thousands of pairings |
| **Check the newest reveal of each batch** | Chosen. One root covers all earlier records, and it works with leaders of the first release |
| **Compare roots in the members' reports** | Chosen too. A node whose round numbers are off ignores every reveal, and a diverged leader produces none |

I expected those two to be enough. Writing `test/upgrade` showed a third case: a diverged leader whose followers run the
first release gets neither a reveal nor a root. It now exits when a majority's shares do not sign its checkpoint.

## Before each answer

Those checks left up to one round in which a node answered from a record that it had just computed differently. In
`test/upgrade`, a watcher received the wrong settlement beside peers of either release.

I had assumed a request to the peers for each call. Nodes can instead send their root after each batch, so a call waits
only when it has read a record that is younger than one message delay. One interceptor covers every call, also its errors.

| Three alternating runs | Median of one transfer at a time, ms | Transfers/s from 1,000 goroutines |
|---|---|---|
| Without the wait | 2.02, 1.74, 1.60 | 18,779; 25,531; 24,836 |
| With it | 1.80, 1.89, 1.78 | 25,217; 24,557; 26,840 |

A throwaway test ran three nodes and their clients in one process, with 6 processors at raised priority on a busy
machine. Between sites, a write through the leader needs one more round trip, which I did not measure.

Skipping the wait between equal builds would miss faulty memory and nondeterminism. The first release sends no root, so
beside a majority of it the signed rounds confirm. It also logs each root as a malformed message, and therefore gets none.

## The archive

Its progress record now holds the root of the indexed records. Computing a root for each record would cost dozens of
reads for every transfer, so the indexer commits batches of up to 1 MiB. The whole change made transfers cheaper:

| | CPU time for one transfer (µs), three alternating runs |
|---|---|
| Before | 233, 284, 253 |
| After | 154, 152, 139 |

A throwaway test made 60,000 transfers under rules 2 from 1,000 goroutines, with three nodes and the client in one
process, on 32 cores at a load average of about 30. The commit also added the scrub, the marks and the fee reservations,
which I did not measure separately.

## Clients

A client sends back the newest mark that it has received. A record count alone misses a fork that has grown past it. The
current root would let one diverged node make a client refuse all the correct ones for good, so the mark holds the last
*signed* root and the count. A client follows an explicit restore, because relays must keep running through one.

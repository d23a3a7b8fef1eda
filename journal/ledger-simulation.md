# Deterministic simulation of the ledger

## Problem

The faults that break a replicated ledger are orderings: a vote in flight while its sender loses its disk, a crash
between two renames. Real processes hit a few hundred orderings an hour and cannot repeat one.

## Design

One goroutine, one random source and an event queue run the production consensus core, storage, state machine and
beacon driver. Three things stood in the way of an exact replay:

| Obstacle | Resolution |
|---|---|
| The Raft library draws election timeouts from `crypto/rand` | Only leaders are ticked; the core runs the election timer itself |
| Pebble's `MemFS.CrashClone` tears writes in map order | The simulation clones the synced state and tears the tails itself |
| BLS12-381 costs milliseconds per round | An insecure group with the same algebra; `--real-curve` for some seeds |

Bugs are planted with `go test -overlay`, which compiles a patched copy of one production file. The alternative, a
switch in the code, ships the bug. A wrapper around the file system can plant only a missing sync. A test in the
default set fails when a patch no longer matches its source.

## The first checker was too weak

The first 800 seeds passed, with 355,061 entries, 6,465 elections and 6,055 damaged disks. That proved little. The
checks looked only at outcomes (one log, no lost acknowledgement, no stale read), and the planted bugs showed the gap:

| Planted bug | Outcome checks only | With checks on each message and the targeted faults |
|---|---|---|
| Acknowledgement before sync | seed 270 | seed 3 |
| Admission before its entry is committed | not caught in 1,000 seeds | seed 7 |
| Stale node votes for a stale log | seed 7 | seed 7 |
| Stale node trusts a majority of reports | seed 6 | seed 3 |
| Stale node votes twice in a term | not run | seed 559 |

The figures are the first failing seed that a parallel run reported, on the code of that day.

A broken promise needs two or three further faults in the right order before it loses an entry. So the model now
checks each vote and acknowledgement as it is sent, against what its sender has synced and against the cluster's
progress when the sender started. Two fault sequences were added at the same time, so the table does not separate
their effect: a deposed leader that wakes up beside wiped nodes, and a disk loss right after a vote.

Races that need five or more exact steps remain out of reach of random seeds. They are scripted against the same core
in `consensus/recovery_test.go`.

## Results

`streamjury-sim ledger-seeds --first FIRST --count COUNT`, at about 0.35 CPU-seconds for each seed:

| Commit | Seeds | Entries | Elections | Kills and power losses | Damaged disks | Membership changes | Violations |
|---|---|---|---|---|---|---|---|
| 712d15d | 1 to 10,000 | 4,145,637 | 84,461 | 249,684 | 93,545 | 18,234 | 0 |
| cfa2c6e | 10,001 to 20,000 | 4,080,029 | 82,920 | 248,309 | 92,425 | 17,965 | 0 |

Seeds 30,001 to 30,100 passed at cfa2c6e with `--real-curve`. No seed has failed on unmodified code, so the evidence
that the checks work is the planted bugs: `make ledger-mutations` caught all 15. Fourteen fail within the first ten
seeds, and the double vote took until seed 582.

## Growth, restores, clones, latent damage and upgrades

At 1146da9, the new seeds 40,001 to 44,000 had no violation in 1,539,360 entries:

| Fault | Count | Planted bug | First failing seed |
|---|---|---|---|
| Founders wiped after growth to 7 | 1,261 | Empty nodes start a history | 1 |
| Founders rolled back | 1,366 | They ignore newer members | 1 |
| Restores; starts on an abandoned directory | 1,193; 1,715 | That node is admitted | 11 |
| Restores that must lose nothing | 162 | Salvage trusts the stored commit index | 49 |
| Clones; superseded processes | 5,536; 3,821 | A superseded process keeps its vote | 9 |
| Latent damage | 4,470 | The repair is not written | 3 |
| Steps of all clocks | 990 | The ledger follows them | 19 |
| Activations of rules | 2,084 | A member may lack them | 7 |
| Downgrades | 1,716 | The old release is admitted | 30 |

The earlier 15 planted bugs are still caught, the last at seed 200. Before that run, seeds failed on unmodified code for
one product fault ([one-history](one-history.md)) and one missing step in the guide: after a restore, founders need the
member list.

My first planted clone bug sent generation 0 and ran for minutes uncaught. The simulation reads the generation to learn
that a node has recovered, so it never injected a clone. An old release is only a declared version here; `test/upgrade`
runs the real one.

## The first failing seed may stop at another check

Under rules 4, two planted bugs first tripped `no unexpected error` and `liveness`, which are not their expected checks.
Wider patterns would accept any failure as a catch. The test instead continues through the same 1,000 seeds until one
violates an expected check; seeds 11 and 14 did.

## Two planted bugs that the seeds missed

At 41cecce4, 27 of 29 were caught. Both others now are:

| Planted bug | Why it was missed | Change | First failing seed |
|---|---|---|---|
| Stale node votes twice in a term | The floor stops the second vote once the first candidate has won, and no check compared two votes | A fault lets a campaign reach one voter, which loses its disk and recovers while nobody can win. A check forbids a second vote while the first candidate runs and no leader has | 52 |
| Ledger follows a step of all clocks | The patch also made a starting node forget that its peers had lowered its clock. Each report then caused another: 110 GB of pending events in 9 minutes | The bug is planted after both guards. A run fails at 200,000 pending events, and the old patch must cause that | 24, both |

"Never vote twice in a term" would be a wrong check: after a leader has admitted a node, its forgotten vote can no longer count, and it may vote again.

The workload cast no vote of downtime, so nothing recomputed a first confirmation. One relay now gets such votes and records, and is ejected for them in about one seed of 20.
A confirmation by eight seats and a window without an end fail at seeds 34 and 21.

## Faults and checks

| | |
|---|---|
| Network | Loss, duplication, reordering, delays of seconds; two-way, one-way and partial partitions |
| Processes | Kills, pauses, power loss on some or all nodes; crashes after a vote and in each phase of key generation and rotation; clones beside a running or paused original |
| Administration | Members added, removed and replaced; growth from 3 to 7 with the founders wiped or rolled back; salvage and restore, with nodes on abandoned directories; upgrades, downgrades and the activation of rules |
| Disks | Stalls, torn writes, a failure at any operation; wiped, rolled-back and corrupt disks up to the fault bound; latent damage to the history on every node |
| Clocks | Jumps of 2 s on any node, of an hour on one, and of a day on all |
| Replication checks | One log, one leader per term, no vote or acknowledgement before its sync or from stale state, linearizable reads, no answer on a minority side, equal state hashes from the genesis and from snapshots, no message from an abandoned lineage or an outdated release, nothing lost by a restore from a majority |
| Ledger checks | Each epoch settled once, one payment per relay, charges within deposits, money conserved, retries idempotent, each panel redrawn and each ejection recounted, one beacon key, no share before its seal |

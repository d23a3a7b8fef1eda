# Delay, partitions and power loss without root

## Problem
Scenarios need site delay, two-way and one-way partitions and the loss of unsynced writes, on one machine, without
privileges. A full-scale subscriber process holds 2,000 mostly idle connections, so the cost of an idle one matters.

## Where to inject
| option | outcome |
|---|---|
| `tc`, network namespaces | Needs root. Not built. |
| A proxy process for each pair of sites | Doubles the sockets and system calls of a run that the kernel already limits (a quarter of a subscriber process's CPU profile is system calls). Not built. |
| Wrap the dialing side only | Chosen. The dialer knows both sites, so it can hold back both directions, and listeners stay production code. |

Every process derives the partition schedule, so no message switches a partition on. A partition holds data until it
heals rather than dropping it, which is what an application sees through TCP.

## How to delay reads
10 ms one way, one 8-byte message every 3 ms, three runs of
`go test -tags experiment -run Alternatives -v ./internal/sim/netfault` at commit 85e34d5 (the next commit to that
package removes the file). The 32-core machine was shared, at a load of about 100.

| design | p50 | p99 | memory per idle connection |
|---|---|---|---|
| Sleep after each read | 16.1 to 16.4 ms | 24.0 to 25.1 ms | under 60 B |
| Goroutines that read and release | 10.6 to 10.8 ms | 14.4 to 19.4 ms | 15.7 KB |
| Keep reading, with the socket's deadline set to the first arrival time | 10.7 to 10.8 ms | 14.1 to 17.3 ms | 445 B |

Sleeping is wrong by 60%, because data that arrives during a sleep waits for another. The deadline design is as accurate
as the goroutines at 3% of the memory. Its cost is subtlety around the caller's own deadlines, so it runs the
`nettest.TestConn` suite.

## Power loss
Buffering writes until a sync changes what other handles read. Truncating to the synced length misses overwrites, and
Pebble recycles its log files. The wrapper instead writes through and keeps an undo log in memory; on a signal it blocks
all I/O, undoes the unsynced writes and kills its process. Directory operations always survive, so a missing directory
sync needs the ledger's deterministic simulation or a real power cut to show.

## Recognizing auditors
`audit_aware` must recognize jurors, and the ground truth must leave covert subscriptions out. My plan was to derive the
real subscribers' keys, but the subscriber library generates its own. Source addresses work only on loopback. Source
ports work everywhere: one range for relays' audits and one for the sentinel's.

## One injector and one supervisor
The history checker's proxy and the data path tests had their own blocked and half-open connections. Both now wrap their
sockets in the same connection type, which gained links that are blocked on demand. The proxy remains, because the checker runs
the unmodified binary, but it only identifies the client and copies bytes. The data path tests' half-open connections had
passed a close through, and no longer do.

The simulator, the benchmarks, the upgrade tests and the checker start their processes through `internal/sim/supervisor`.
The devnet needs none: it runs its daemons in one process.

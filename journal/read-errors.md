# A failed read removes no copy

## Problem

Storage code took a failed read for a wrong checksum. That heals a bad sector, which Btrfs, ZFS and disks report as `EIO`. But a volume that is
unmounted, unreadable or briefly failing gives the same errors, often on every node at once. Aimed faults
[replaced old history with zeros](bugs/fixed/unreadable-cold-files-become-zeros.md) and [quarantined every log](bugs/fixed/unmounted-cold-volume-discards-log.md), with every
byte intact. Neither the simulation nor the fault tests had a cold directory or a failing read.

## Rule

Only bytes that were read can show damage. A failed read may make a node fetch another copy, but never remove one. A missing cold file is a failed read.

## A write into a segment that cannot be read

These options were compared by reasoning; only the last was built.

| Option | Result |
|---|---|
| Fail the write | A cold directory that was lost and created again is never refilled |
| Expand with zeros, and keep the old file until the hashes match | Nothing says which zeros are holes, so a start can take one for corruption, and a merge can mix two histories |
| Hold the writes in memory until the segment is whole | A snapshot or an offline repair can end in the middle of a segment, and must be durable |
| A journal of patches | Exact, but needs an index of up to 400,000 frames for a segment |
| **A prefix file** | Scrubs, repairs and appends all write in ascending order, so one length says which bytes are new |

Bytes are copied into a prefix only by an atomic replacement, and each other write is synced, because a torn tail would hide the old form.
A write beyond unreadable bytes fails, and the scrub then starts again, so it fetches those first.

## A file that a start needs

| Option | Result |
|---|---|
| Treat it as lost, as before | A passing error on a majority loses the ledger |
| Retry for some time, and then treat it as lost | The same, after a longer error |
| **Refuse to start** | A bad sector needs the administrator, who is told to move `replica/` away if the other members serve |

The archive holds nothing that the history does not, and a bad sector is likeliest there, because it is as large as the history. So the node stops and notes the read,
and its next start rebuilds the archive only if that read fails again.

## What remains

A write that ends inside an unreadable block of a plain file fails with `EIO`, because the kernel reads the block first. The store then zeroes the rest of that block, at most 4 KiB,
which the same repair or replay writes next. A salvage reads an unreadable block as zeros in its temporary copy, and warns.

## Checks

In a quarter of its seeds the simulation has segments of 4 KiB, a cold directory, and read errors below any directory, on any number of nodes and across restarts. The check "intact copy" compares
the records and the commit index that a disk gives without errors, before and after. Three planted bugs test it.

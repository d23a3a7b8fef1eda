# The history's age: segments, retention and incremental backups

## Problem

At full scale a node's disk grew by 707 GB a year: 390 GB of records, 39 GB of offsets and hashes, and 278 GB of the archive's index. Every backup was a full one.

## Model

**Every node keeps the whole history, but not all of it on its own disk.** No reader, repair or restore needs to know where a record is.

1. **Segments.** The three append-only files (`records`, `offsets`, `hashes`) keep their byte addresses. Beneath them, each range of 64 MiB is a
   *segment*, in one of three forms: a plain file; a *compressed* file of independent zstd frames of 128 KiB with a seek table, named by the SHA-256
   of its content; or that same file in the *cold directory*, with an empty local stub.
2. **A compressed file is never modified.** A write of equal bytes does nothing. Any other write, which is a repair, first expands the readable blocks
   to a plain file. The scrubber, the repair from peers, `ledger repair` and `ledger salvage` therefore stay as they are.
3. **Compression** takes each full, synced segment. It starts when rules 4 are active, because until then an older release may reopen the directory.
   An older release's one long file is converted from its end and truncated, so the conversion needs one segment of free space.
4. **Retention** is `cold_directory` with `retention`, both unset by default. A segment whose records are older than the retention, by ledger time, is
   copied there, synced, read back and compared with its hash; only then is the local file deleted. The hash segments that hold the subtree roots at the
   cutoff stay, so proofs and history marks of recent records never read the cold directory. A node uses a subdirectory named by its key, and never creates it.
   While that is missing, nothing moves, the scrubber pauses, reads of old records fail and an alert fires. No cold file is ever deleted.
5. **The archive** deletes events, earnings, charges and movements before the same cutoff, except each book's last totals. It keeps where each settlement, membership
   and case is, and the records that have left the live state. Event numbers and totals are the same on all nodes, because a rebuild still starts at record 0.
   A query that reaches before the cutoff is refused, also one without a start: a partial sum would look like a whole one.
6. **A [catch-up](catch-up.md), a restore and a rebuild** compress, move and delete as they go, so they need no more disk than their result.
7. **An incremental backup** is a history that for ever catches up, from exports that omit its prefix. It computes its own state, keeps only records that two members
   have, and refuses a ledger whose history does not extend its own. Each run reads the start of every segment, and a thirtieth of the records.

## Options

| Option | Why not |
|---|---|
| Really delete old records, after a backup has confirmed them | Every reader gets a first index. A wiped node needs the archive's totals and event numbers from a peer, and page tokens differ between nodes. The node cannot check later that the copy still exists |
| Store only the inputs: 1.8 MB an epoch instead of about 3 | Reading a record then needs a replay |
| Segments of 65,536 records with recomputed hashes | About 20% smaller, but needs a second scrubber, repair and salvage |
| Punch holes in the three files | Linux only, and every copy expands them |

## Measurements

The verifier's workload at full scale, 72 epochs, with segments of 4 MiB so that the unfilled ones matter little.

| Retention | History | Archive | Cold directory |
|---|---|---|---|
| Before | 592 MB | 386 MB | |
| None | 353 MB | 386 MB | |
| 48 epochs | 248 MB | 294 MB | 105 MB |
| 24 epochs | 134 MB | 176 MB | 219 MB |

A retained epoch costs 4.8 MB of history and 4.9 MB of archive. Thirty days are therefore 43 GB with the archive's deletion interval (computed), and the cold
directory grows by 250 GB a year. What the archive keeps for ever was too small to separate from Pebble's obsolete files in this run: about 60 bytes for a case and
300 for a removed record (computed), or 2 GB a year at 2% churn an epoch.

`BenchmarkDiskAtFullScale` then ran four days with a retention of one and the real segments of 64 MiB, under 500 false flags a minute throughout:

| Epoch | History | Archive | Cold directory |
|---|---|---|---|
| 144 | 702 MB | 760 MB | 0 |
| 288 | 829 MB | 883 MB | 594 MB |
| 432 | 867 MB | 934 MB | 1,253 MB |
| 576 | 948 MB | 993 MB | 1,898 MB |

A retained day costs 1.46 GB, so thirty are 45 GB. The history's slow growth fits the hash segments that stay for their subtree roots, of which there are logarithmically many; that was not checked.
The archive gains 0.3 MB an epoch, or 15 GB in a year of such a storm. **The estimate of 2 GB was too low,** or Pebble's obsolete files account for the rest; the run cannot tell.

**Wrong guesses.** The plan expected 3 MB of compressed records an epoch; signatures and random amounts leave 4.1. It also had a catch-up copy the peer's state, and the node check only that
its cold directory exists. An independent review found that the first trusts one member, that an unmounted volume's mount point does exist, and that a wiped node would have needed the whole
history's space before its first compaction.

A later inspection of the code found that the backup took one member's fork, and even its own lineage, because replay accepts any valid history; and that a backup
with a lost segment kept reporting success.

**Not done.** The read-back of a cold file may come from the page cache; the scrubber reads it again in each pass. An older release's file is converted only once its last
segment is full. Salvage copies the local files and writes a whole backup file, so it needs the space of the plain history.

## The layout file

Its first form was JSON without a checksum. In a fault run a torn one stopped its node at each of 590 starts, and after a restart of all nodes the ledger
stayed down. A checksum would have made the node fetch its whole history for 30 bytes, or lose it on a ledger of one node. So the segment size is now in the
file's name, as the marker's version is, and the content is only the cold directory's path, which the node's setting replaces.

## Whose signed state an empty node takes

An independent review broke the start from a signed state three times. The first two repairs tied the state to the beacon key of its time. The third test showed that
this cannot suffice: former members, or the lone founder of a ledger that has grown, sign an edited state of their own time, and the true history replays on it to the true root.

| Option | Why not |
|---|---|
| The signers' key must still be active when the transfer ends | The sender chooses the end. After each change of key an honest sender's state would be fetched and discarded. |
| Always replay from the genesis | Safe, at about 80 minutes for each month of history. It remains the fallback. |
| A majority of the node's configured members must have signed (chosen) | The history cannot say who is a member now, and the operator can. An outdated setting costs a replay, or trusts a majority of the members that it lists. |

## What stays beyond the retention

`-bench DiskAtFullScale -epochs 146 -retained-epochs 12`, with a temporary patch that compacts the archive and sums its keys by table. After 48, 96 and 144 epochs it had 71.2, 76.3 and 81.3 MB. That is 0.105 MB an epoch, or **5.5 GB a year** under
500 false flags a minute; the rest of the earlier 15 GB was not live data. The three indexes of closed cases are 97% of it, at 44 bytes for each case. The groups of earnings grow too, because relay IDs spread, but only up to one for each relay.

# The history's age: segments, retention, catch-up and incremental backups

## Problem

At full scale a node's disk grew by 707 GB a year: 390 GB of records, 39 GB of offsets and hashes, and 278 GB of the archive's index. A node that
lagged by an hour received the whole history and staged a second copy, so it exited at every start on a disk that was 75% full. A transfer that
outlasted six snapshot intervals was obsolete on arrival, and repeated for ever. Every backup was a full one.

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
   cutoff stay, so proofs and history marks of recent records never read the cold directory. The node never creates that directory: while it is missing,
   as with an unmounted volume, nothing moves, the scrubber pauses, reads of old records fail and an alert fires. Each node has its own, which keeps the fault bound.
5. **The archive** deletes its index before the same cutoff, except each book's last totals. Event numbers and statement totals are unchanged, because a
   rebuild still starts at record 0. A query that names an earlier epoch, time or event is refused with the first retained one. One without a start begins there.
6. **Catch-up.** The receiver states the longest prefix that it has synced. The sender checks its root, streams the records after it until it has reached its
   own end, and only then captures the state. The receiver writes them beyond its applied length, where they change nothing until the snapshot is installed, and
   records its progress after each sync, so any later leader continues from there. It accepts the snapshot only if its root is that of the received records.
   A peer of an older release gets, and sends, the former full snapshot.
7. **An incremental backup** is a directory that catches up in the same way: `backup --directory`. It refuses a ledger whose history does not extend its own.
   `ledger restore` takes it like a backup file.
8. **State checkpoints** are outside consensus. At the first record of every sixth epoch each node saves its state, and signs the hash, the record count and
   the root with its node key. `export --since EPOCH` holds that state, a majority's signatures, the key chain that shows who the members were, and the later
   records. `verify --from` checks those and replays. Nodes keep the states for the retention, or 30 days without one.

## Options

| Option | Why not |
|---|---|
| Really delete old records, after a backup has confirmed them | Every reader gets a first index. A wiped node needs the archive's totals and event numbers from a peer, and page tokens differ between nodes. The node cannot check later that the copy still exists |
| Store only the inputs: 1.8 MB an epoch instead of about 3 | Reading a record then needs a replay |
| Segments of 65,536 records with recomputed hashes | About 20% smaller, but needs a second scrubber, repair and salvage |
| Punch holes in the three files | Linux only, and every copy expands them |
| The state's hash in the signed round | Snapshot bytes become consensus-critical for ever, and every verifier pays for encoding them |

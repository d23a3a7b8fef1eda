# Watchlists, cursors and a start by time

## Problem

A watchlist of 100 streams took 100 processes and 796 MiB from Python. Tokens admitted `scores/*`, but no customer could learn of a new match. The first gateway
listed streams on the ledger, which subscribers otherwise never contact, and had the only code that followed many.

## Listing

| Option | Verdict |
|---|---|
| The ledger | A customer would need the genesis and a route to the members, and would see names that its token does not admit. |
| A long poll or a stream from the issuer | An issuer has 16,000 connections, and a sponsor up to millions of subscribers. |
| Polls for IDs above the last one | A restored ledger reuses IDs, and a new token admits older streams. |
| **Polls with a digest, at a time that the issuer assigns** (chosen) | 200 a second for each issuer, whatever the number of watchlists, until the delay reaches half of the retention time. A late discovery loses nothing, because a new stream starts at its oldest message. |

A listing only adds streams, and a stream leaves by its own closure, so a lagging issuer removes none. The review found that one caller could take
every listing time, so each account, or each host of a public sponsor, holds one. It also found that a name which is closed and reused between two listings leaves the digest equal; a closure now resets it.

## One reader for all streams

The gateway's watch had a goroutine for each stream, and a channel operation for each message. A watchlist has neither: a subscription marks itself ready, and
`Next` decrypts its batches on the caller's goroutine, 256 events at a turn. The subscriptions of a client share one buffer, by the publisher's rule that each may hold as much as remains free.

## `--since`

| Option | Verdict |
|---|---|
| Derive a sequence number from the time | A generation is the time at which a run started, which may be months ago. |
| Read the whole history, and skip by the signed time | Built first, in 667b5ee1. After 1.2 million messages it took 8.0 s to print the last one: relays keep recent batches in all free memory, not 8 MiB as was assumed. |
| **The relay starts shortly before the time, and its first batch proves that** (chosen) | 0.1 s for the same. A relay that starts late proves nothing, and the subscription falls back to the whole history. |

A skipped batch also proves that the evicted ones are earlier, so relays keep one segment past the retention time.

The first version lost messages silently: it dropped the gap of a replaced publisher that could still confirm messages after that time. The review found it, and
`TestSinceDropsOnlyAGapThatALaterBatchProvesToBeEarlier` pins it.

A stream's cursor stays before its first message until it has reached `--since`, and the cursor file keeps the first run's time. Otherwise an early exit would print earlier
messages next time, or with the second run's `--since 5m` skip some.

That first cursor was at first 1 for every stream, and absent under `--since`. An independent check with real processes lost messages silently with both: a stream that had no
message yet got one and was closed while the subscriber was down, and nothing, or a new stream of the name, took its place. The first cursor is now derived from the stream's ID, in
generation 0, so a subscribed stream always has one, and another stream's gives a possible gap. A second field would not fit into an event ID or `--after`.

## Times

One run each, through a devnet on 32 shared cores at a load average of 50 to 170, from the start of the process or request to its last expected line.

| Interface | Last value of one stream | 5,001 values of one stream, 1 MB | Last values of 2,000 streams |
|---|---|---|---|
| `publish --retain`, with the predecessor's values | 0.08 s | 0.13 s to publish, 0.11 s to inherit | 1.1 s, 114 MiB |
| `subscribe --latest` | 0.07 s | 0.08 s | 1.4 s, 199 MiB |
| The gateway's GET | 0.03 s | 0.06 s | 0.9 s |
| Node | 0.46 s | 0.49 s | 28 s, 429 MiB; 1.8 s for 111 streams |

Node spends about 16 ms of CPU time on each stream, which was not profiled. 2,000 names as arguments took 8.0 s with a lookup on the ledger for each, and 3.1 s with one. `publish` took 2.5 s for a million
lines, and 2.4 s for 200,000 JSON lines with their results. Sixteen `kill -9` of `subscribe --cursor-file` on ten streams skipped none of 3,000 messages, and repeated 1,320.

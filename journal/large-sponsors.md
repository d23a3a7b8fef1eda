# A sponsor with 400,000 streams

## Lists

**Problem.** Each page of `ListStreams` visited every stream under the state's lock, to find its start and to count the matches. A daemon listed 40,000
streams in 1.2 s and 120,000 in 6.9 s, and had 20% of 400,000 at its timeout of 30 s. Twenty daemons raised the p99 of transactions to 1.4 s at 120,000.

| Option | Result |
|---|---|
| Seek to the cursor, and omit `total_count` | A prototype took 3.1 s, but programs read that count |
| Seek, count for the first page only, and carry the count in the token (chosen) | 1.5 s. A scan releases the lock after each 1,024 IDs, so the one full pass delays no entry by more than about a millisecond |
| An index for each filter | Runway and health change with time, without any entry |

A sorted list still sorts all matches for each page. Only the dashboard asks for one, a page at a time; the commands list by ID.

## The first view

**Problem.** Each route repeated its 12 relays' keys and addresses, the sponsor's keys, and the addresses of 20 issuers: 552 MB for 400,000 streams, in the
watch, the daemon's heap and its cache file. An update that outlasted its connection started again from nothing, so it
[never arrived](bugs/fixed/large-watch-part-times-out.md) on a slow link.

| Option | Result |
|---|---|
| Compress each message | Not built: a message of 16 KiB holds 12 routes, which share almost no relay in a pool of 60,000 |
| A table of relays as records of the view | Not built: every reader of a route would change, and the table needs its own versions and removals |
| Omit what an earlier route of the same update has stated (chosen) | 44 MB with 600 relays. 60,000 relays add about 8 MB (computed). No state outlives an update, and the expanded routes share their endpoints |

A client that loses its connection states the version of the interrupted update and the last stream ID that arrived. The node compares each route up
to that ID with the version stamps that resumption already uses, and names the unchanged ones instead of sending them.

One version and one ID are not enough. A second attempt may end before the ID of the first, while it resends changed routes, and its progress would be
lost. The client therefore keeps a list, of at most 16. An interrupted incremental update cannot serve a node that must replace everything, because it lacks
the routes that had not changed.

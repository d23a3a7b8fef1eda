# A large view does not arrive on a slow link with short epochs

Status: fixed

**Found by** the reproduction of [view-stalls-on-slow-link](view-stalls-on-slow-link.md) at a lower rate, on real processes.

**Symptom.** An issuer without a cache had no view of 512 streams, in two parts of 240 kB, after 240 s on a link of 40 kbit/s that drops what it cannot queue for 500 ms.
With epochs of 600 s that is fixed. With epochs of 10 s or 30 s it remains.

**Causes.** The node ended a stream whose reader did not take one part, of up to 512 KiB, in 30 s, and a watch cannot resume within an update. Also, the kernel resumes a blocked write
only after a large part of the socket's queue has left. With 10 s epochs the node closes the connection after about 45 kB. By reading, its ping waits behind the queued data for longer than
`GetPingTimeout`, which is short there so that a one-way partition is noticed before a relay is substituted.

**Partial fix.** A large part goes out in messages of about 16 KiB (`sendWatchPart`), each with its own deadline. On Linux an API connection queues about as much unsent data (`shortQueueListener`).

| Link | Epoch | Chunks alone | With the short queue |
|---|---|---|---|
| 40 kbit/s | 600 s | 93 s | 89 s, twice |
| 40 kbit/s | 60 s | 105 s | not run |
| 24 kbit/s | 600 s | none in 220 s | 299 s |
| 16 kbit/s | 600 s | none in 700 s | 257 s and 286 s |
| 40 kbit/s | 30 s | not run | none in 330 s |
| 40 kbit/s | 10 s | none in 700 s | none in 330 s |

**Cost.** A slow reader can hold its one part in the node's memory for 30 s a chunk. An export of 9 MB on loopback took as long as before; a fast link with a long round trip was not measured.
One sponsor or route is never split.

**Failed attempts.** The three changes of the client in the other bug's fix.

**Not built.** Smaller parts would each wait for a majority's confirmation on a busy ledger. A longer timeout for pings would weaken the handling of one-way partitions.

**Fix.** An update [resumes after the last route that arrived, and repeats no endpoint](../../large-sponsors.md). The run at 40 kbit/s with 10 s epochs was ready after 41 s.

**Test.** `TestFirstViewArrivesAlthoughNoConnectionCarriesAllOfIt` in internal/ledger/view, and `TestLargeWatchUpdateArrivesInSmallMessages` and `TestAcceptedConnectionHasAShortSendQueue` in internal/ledger/node.

# Indexing transfers for statements

## Problem

The archive wrote five Pebble keys for each transfer on every node, and the ledger [fell to 0.84 times etcd](version-2-costs.md).

## Roofline

The history already holds every movement. An index needs one pass over the record, two lookups of an account and about 6 bytes for each line:
about 1 µs on a node, plus one write for each account that changed in the round. It took 26 µs with Pebble's flushes, and now takes 2.

## Design

- The indexer runs when a round is sealed, or when a query or a watch of events needs it.
- An account gets one key for up to 128 lines of one time, with its totals after them. A statement that ends inside a chunk subtracts the later lines.
- A line of a small record is a reference into the history, and up to 1,024 consecutive such events share one key. Lines of a settlement are
  still copied, because reading that record back decodes megabytes.

Listing a transfer now costs a read of the history. While a client watches events, the batches on its node are small; that was not measured.

## Measurements

`bin/bench-peers --only ledger --runs 1 --ledger-systems streamjury --ledger-duration 5s`. The machine was shared, at load 40 to 370, so the
figure is the CPU time of all five nodes for each transfer. It varied by 15% between identical runs. Rows are cumulative.

| change | µs, all on 4 cores | µs, 2 cores a node | transfers/s, 2 cores a node |
|---|---|---|---|
| Before | 274 | | |
| References, and chunks once a second | 151 | | |
| Once a round, and flat totals in place of protobuf messages | 120 | 122; 114 | 47,165; 47,270 |
| Reused buffers for envelopes, outcomes and scans | 137 | 116; 115 | 49,615; 52,176 |
| The first release, which has no statements | 91 | 74; 84 | 85,980; 63,736 |

Beside etcd, one run each, the result was 1.69 times and the first release 2.26 times. **The target of 2.1 is missed.** In those runs' profiles the
archive took 11 µs, applying entries 8 µs more than in the first release, and the peer links, which now carry history heads, 5 µs more.

Tried and dropped. Each set ran alternately, and no change is outside the noise:

| set | change | µs | median latency, ms |
|---|---|---|---|
| A | None | 110; 113; 127 | 16.2; 20.0; 21.3 |
| A | The indexer yields every 32 records | 113; 114; 129 | 18.7; 18.0; 20.7 |
| A | Also one allocation for each movement, and a slice for the field schema | 116; 116; 126 | 19.9; 18.6; 21.0 |
| A | That with one partial Raft batch in flight | 115; 118; 130 | 18.7; 18.4; 21.8 |
| A | That with `GOGC=300` instead | 113; 130 | 19.0; 22.0 |
| B | The third row | 114; 118; 116 | 17.7; 18.2; 17.5 |
| B | A history head after every entry, not every task | 121; 116; 115 | 16.4; 16.9; 17.6 |
| B | Signatures on both cores | 117; 119; 110 | 21.6; 18.5; 14.6 |

I had guessed that allocation and the indexer's bursts explained the rest. Untried: deriving a transfer's movements from its transaction, so that
the record holds no event.

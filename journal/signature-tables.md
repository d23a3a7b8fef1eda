# Tables for busy publisher keys

## Problem

Every relay and every subscriber checks the publisher's signature on each batch. At the `published` load with separate clients that was
the largest item of the whole network's profile, about two fifths of its CPU time. One key signs many batches, so the work that depends only on the key can be done once.

## Limit

A general check doubles a point 128 times, adds about 60 and decompresses R. With a table of multiples for the key and one for the base point
it needs no doubling: 64 additions of 7 multiplications, and one inversion of 265. At about 14 ns each that is 10 µs, and the hash adds 1.

## Options

`go test ./internal/protocol/identity -run '^$' -bench TableCache`, on a shared machine. A cold check follows reads of 64 MiB, as in a process that wakes a few times a second.

| Option | Warm, µs | Cold | Outcome |
|---|---|---|---|
| Before: the library's expanded key | 34 to 36 | 65 | Kept for keys without a table, and for whatever a table does not accept |
| `filippo.io/edwards25519`'s field, 75 additions | 19 to 24 | 35 to 41 | Replaced |
| CIRCL's field, which has 64-bit limbs | 15 to 18 | 27 to 42 | Chosen. Without assembly it takes 23, against the library's 65. |
| Byte digits for the key too, and halved entries: 64 additions of ten operations | 13 to 15 | 31 to 38 | Chosen: 384 KiB and 3 ms for a key, not 129 KiB and 1 ms |
| Inversion by `math/big` | 2.3 against 4.4, alone | | Not built: ten allocations, and CIRCL's inversion takes about 3.5 |
| Compare only R's y, without an inversion | | | Rejected: a publisher could sign frames that only a holder of a table accepts. |
| R's x in the frame, which also avoids the inversion | | | Not built: 32 bytes for a quarter of a check |
| The relay checks one batch in 8, or only the last of a read | | | Rejected: a subscriber blames the relay for a batch whose own signature is invalid. |

The table only accepts: S is reduced, and R is the canonical encoding of `[S]B - [h]A`. That implies the library's cofactored equation, and a key gets a table only
after the library has accepted its signatures. The test compares both on every torsion component of the key and of R, on unreduced encodings and on each flipped bit.
An invalid signature now costs 1.4 checks. The relay's batch verification is gone: it took 16 to 22 µs a signature, and most reads hold one frame.

My first cache counted signatures in the same 64 entries that held the tables. A review showed that the heartbeats of 64 idle keys would then evict a busy key, and that many keys lost
their expanded form. Counts now live with the 1,024 expanded keys. With the second row's code and 64 tables:

| Keys | 1 | 64 | 200 | 200, Zipf | 2,000 | 2,000, Zipf |
|---|---|---|---|---|---|---|
| µs with tables | 19 | 25 | **35** | 26 | **38** | 28 |
| Before | 34 | 35 | 33 | 39 | 37 | 37 |

## What the simulator overstates

The separate clients of one simulator process share its tables, which are also warm. A real device earns its own after 512 batches of one key: 5 s on a stream of 100 a second, 12 minutes at 0.7,
and an hour at the `delivered` load's mean of 0.15. Its gain on quiet streams is therefore smaller than the scenarios show, or absent. Each relay has its own tables.

# Eight signatures at once, and the rest of a write

## Problem

With [every node checking every signature](shared-signatures.md), writes were 0.89 times etcd's, and 1.4 times with one key for each client. The target is 2.

## Roofline

Ten cores that are 70% busy allow 105 µs for a write at twice etcd's rate. It took 265: about 100 for signatures, 0.58 of them on each of five nodes, and the rest flat.

A verification without any table is 252 doublings, 128 additions and two exponentiations: 3,500 field multiplications. AVX-512 IFMA does eight in about 30 cycles, so a signature needs
5 µs at 2.6 GHz, against 25 in the library's batch with cached keys. **Free signatures would still give under 2,** so the path around them had to shrink too.

## Vectors: built, and removed

**The ledger does not use them.** They are our own assembly and a second implementation of the curve, on the path that guards money, and the system stays in Go, on maintained libraries, with each piece
of logic written once. Commit aacb0a6a has the code, which this section describes.

`identity/vectorcheck` has four routines in assembly, and the curve's formulas in Go. It takes 9 to 10.5 µs a signature where the library's batch takes 25 (`go test ./internal/protocol/identity -bench 'Batch$'`, on a shared machine).
Like the [tables](signature-tables.md) it only accepts, and only the exact equation, so nodes with different processors agree. `verify` never uses it. It needs no cache of keys and no randomness.

**It needs IFMA** (AMD since Zen 4, Intel since Ice Lake), and batches of at least four signatures. Of the two kinds of machine used here, one has it.

| Option | Outcome |
|---|---|
| A random linear combination in each lane, which shares the doublings | Not built: 1.6 times faster (computed), which is 7% of a write, and no longer exact |
| Four lanes with AVX2 | Not built: the library already fills those lanes with the coordinates of one point |
| One signature for a batch of many keys | [Built earlier, and rejected](shared-signatures.md#options) |

## The rest

| Change | Evidence |
|---|---|
| A confirmation resends the first signed copy | The client signed every transaction twice, and the second member verified other signatures than those in its log |
| A confirmation names the record that it follows, and a member that lags first catches up | 7.4% of the log's commands were such copies. Now 1 in 68,000 is |
| A request's transactions reach the replica together | Its loop woke at the first one, so one request could become several entries, each with a signature and messages |
| Verifiers keep their buffers, and the digests of valid signatures are in an array | They were 6% of the allocated bytes |
| Batches of up to 128, which leave with half of the callers instead of a quarter | Below |

The first four were timed only together. Single runs of 3 s, idle, without IFMA, with those four; etcd made 26,539 and 26,742:

| Batch; share of the callers; other change | Writes/s | Server CPU, µs | With one key for each client |
|---|---|---|---|
| 64; a quarter | 26,093 | 246 | 40,099 at 158 µs |
| **128; half** | 29,307; 27,777 | 222; 231 | 43,104 at 143 |
| 128; a third | 28,344 | 249 | |
| 256; all | 29,589 | 216 | |
| Each entry checked on one core | 27,169 | 223 | 42,575 at 133 |
| 128; half; one partial entry in flight instead of four | 30,582 | 220 | Dropped: within the noise, and it adds a round trip between sites |
| 128; half; `GOGC=400` | 28,407 | 223 | 36,545 at 159 |
| 128; half; the client signs on one core, as it did and does | 27,384 | 229 | The other rows signed on several, which gained nothing clear |

## Result

With IFMA: all processes on five cores of a busy machine, runs of 4 s, alternating.

| Version | Writes/s | Server CPU, µs | Times etcd |
|---|---|---|---|
| etcd | 12,174; 13,301; 12,091 | 295; 274; 303 | |
| Before | did not run; 11,305; 10,385 | 346; 381 | 0.85; 0.86 |
| **The rest**, with `GODEBUG=cpu.avx512ifma=off` | 14,142; 13,482; 12,770 | 285; 293; 303 | 1.16; 1.01; 1.06 |
| With vectors, since removed | 17,149; 16,020; 17,193 | 221; 242; 220 | 1.41; 1.20; 1.42 |

Without IFMA, idle, on two cores a node, runs of 4 s, alternating. The host delayed the last run of the new version, by 50 CPU-seconds.

| Version | Writes/s | Server CPU, µs | With one key for each client | Its CPU |
|---|---|---|---|---|
| etcd | 32,334; 33,307; 30,699 | 212; 210; 224 | | |
| Before (77964582) | 24,890; 28,152; 29,729 | 294; 268; 244 | 39,811; 42,977; 50,755 | 163; 152; 130 |
| After (90eeaf21) | 33,601; 34,123; 32,214 | 204; 213; 217 | 49,051; 49,809; 34,233 | 126; 122; 147 |
| After, times etcd | 1.04; 1.02; 1.05 | | 1.52; 1.50; 1.12 | |

With one key for each client the gain is within the noise. That commit still had the vectors' shared buffer of messages. No idle machine with IFMA was measured.
After the removal (91c21177), on the five busy cores, it made 10,736; 10,950; 15,262 writes a second at 283; 298; 246 µs, the earlier code 12,064; 8,701; 10,999 at 319; 376; 298, and etcd 12,107; 12,230; 11,553.

**The target is missed.** Signatures are two fifths of the CPU time, and were a fifth with vectors. Applying and recording are about a fifth, and decoding, HTTP, the peers' links, the archive, the log and Raft take 4% to 9% each.
Every node does all of that for every transfer, with two movements, a Merkle leaf and an index entry, where etcd stores one value.

## Wrong guesses

- **That the idle machine for comparisons had the same processor.** Its first profile had no vector in it.
- **That a confirmation never reaches the log.** A node accepts a caller if it has either of two history marks, and the older one is its own.

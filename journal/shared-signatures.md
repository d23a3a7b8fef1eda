# Shared signatures

## Problem

The target is twice etcd's writes with [every node checking every signature](one-lying-node.md). `bench-peers --only ledger`, idle, alternating:

| Version | Writes/s | etcd's | Ratio | Server CPU for each, µs |
|---|---|---|---|---|
| Third release: one node checks, and nobody confirms | 52,201; 51,541; 57,045 | 31,061; 30,882; 34,164 | 1.68; 1.67; 1.67 | 126; 121; 112 |
| Every node checks once, and a second confirms | 25,667; 26,332; 26,051 | 31,916; 34,991; 32,417 | 0.80; 0.75; 0.80 | 271; 264; 262 |
| That, with each batch checked on every core (f25d1345) | 25,245; 27,313; 27,735 | 29,892; 33,081; 32,640 | 0.84; 0.83; 0.85 | 292; 272; 274 |

## Roofline

Of 265 µs, signatures took 135: 27 on each node, in batches, with cached keys. The other 130 are flat: applying and recording 35, HTTP and Raft's messages 35, the log's sync 8, the archive 11,
and decoding, the collector and the scheduler. A node allocates 4.6 kB for each transfer. The ten cores are 65% to 75% busy, and the leader has a quarter more work than a follower.

So **free signatures would give about 1.7 times etcd.** Twice needs 110 µs in all. With a signature for each transaction the limit is 1.1 times.

## Options

The benchmark's 1,000 writers sign with 10,000 Zipf keys, so a batch of 64 has about 37 signers. A real client has one or two keys. `--ledger-shared-signer` gives each of the five clients one.
Runs of 4 s on an idle machine; compare within a set.

| Set | Design | Writes/s | Server CPU, µs |
|---|---|---|---|
| A | etcd | 27,421; 28,498; 31,299 | 244; 236; 218 |
| A | Before | 23,014; 26,972; 27,393 | 311; 279; 277 |
| A | Callers that one response releases return in one batch; entries checked while they commit | 28,070; 29,445; 28,138 | 265; 253; 270 |
| A | That, and one signature for the batch under the MuSig aggregate of its keys (5b1845e8) | 37,569; 42,431; 45,612 | 182; 163; 152 |
| A | That, with entries checked only when they are applied | 38,989; 42,823; 45,796 | 162; 151; 143 |
| A | The aggregate with batches of up to 256 | 45,922; 46,004; 48,322 | 130; 135; 129 |
| A | The aggregate, with each batch sent at once | 17,294; 21,602; 18,775 | 421; 368; 406 |
| B | etcd | 30,480; 27,387; 28,025 | 221; 245; 242 |
| B | Before | 25,012; 24,843; 25,292 | 299; 297; 298 |
| B | One signature for each signer and batch, with a Merkle path in each transaction | 28,789; 25,844; 29,127 | 264; 279; 258 |
| B | That, with one key for each client | 34,948; 38,742; 42,799 | 172; 166; 153 |
| B | That, with batches of 128 | 30,023; 37,721; 41,924 | 190; 161; 150 |

**The Merkle path was chosen, and the target is missed.** [docs/benchmarks.md](../docs/benchmarks.md) has the present figures, and [vector-signatures](vector-signatures.md) the later work.

- The aggregate is faster, at 1.5 times etcd on the default workload, and misses the target too. Its further gain goes only to a process that holds many accounts' keys. It puts a custom signature scheme into the history for ever.
  A record no longer verifies by itself, so the machine and its snapshots must keep the last group. And racing copies can write 4 kB of its header for one fee.
- A path adds up to 192 bytes to a record, and needs no state. A client with one transaction at a time, such as a relay, gains nothing from either. Full scale needs 13 a second.
- A session key to which each account delegates adds 300 bytes and a new credential. It was not built.
- Checking entries while they commit gained 5% with separate signatures, as checking on every core does, and nothing with shared ones. It is in 7d4688fe.

## Tables for busy signers

The batch verifier now tries the table of a key that has made enough valid signatures, then 256. `verify` uses no tables, so that an error in their arithmetic shows as an invalid history. Runs of 6 s, idle, alternating:

| Design | Writes/s | With one key for each client | With `GOGC=400` |
|---|---|---|---|
| etcd | 34,056; 33,421; 33,730 and 32,256; 31,243; 33,298 | | |
| Before | 26,329; 30,224; 30,320 | 40,814; 41,784; 44,321 | 28,994; 29,009; 29,512 |
| Tables | 28,495; 28,826; 29,634 | 46,532; 47,572; 44,485 | 30,139; 29,110; 28,732 |

They gain about 10% with one key for each client, where a batch has one signature and so shared nothing. They gain nothing on the default workload, where I had computed 10%: only about 130 keys earn a table within a run, and the
other signatures then share a batch's fixed cost among fewer. They stay, because they replace the ledger's own cache of keys.

The limit has not moved. Twice etcd allows about 105 µs for a write. The default workload has 0.58 signatures for each, and checking them on five nodes takes 95 µs (37% of a profile). With one key for each client they are 4%, and the
other 135 µs are flat: applying 25%, decoding and Merkle paths 13%, HTTP 13%, the peers' links 11%, the archive 6%, the log 6%, Raft 6%. Allocation, within those, is 16%. No item that can be removed exceeds 4%.

## Wrong guesses

- **That signatures were the whole loss.** The archive, the movements and the second member's confirmation had used up the first release's margin before.
- **That the client's batches were full.** A fifth of the submissions' requests, and half of the confirmations', held one transaction: the first caller to wake was sent alone. A batch now waits up to 1 ms for a quarter of the running callers.

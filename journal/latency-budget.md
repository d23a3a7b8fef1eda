# A latency budget for busy streams

## Problem

At the `published` load a batch holds 1.1 to 1.3 messages, and every party spends a signature, a write and a wake-up on it. Users no longer notice the delay, so up to
10 ms at p99 may be spent to save CPU time. The audit must not get slower.

## First design: merge the batches

A busy stream kept its batch open for the budget (commit fd24d33c has the variant with at most 4 messages). By arithmetic that leaves 0.55 batches for each delivery, in place of 0.92.

**The wrong guess** was that busy streams have evidence to spare. A random dropper's unit is the batch, and the audit's rates and windows count messages. These are seconds to the ejection of one relay that skips 10% to 12% (30% at
4,000 messages/s and `T` = 20 s), among 12 relays with one stream, as the median of 8 seeds, or of 16 with `T` = 20 s:

| `T`, messages/s, subscribers | Sentinel | Before | Merged for 8 ms | At most 4 messages in 9 ms | And windows scaled by the batch size |
|---|---|---|---|---|---|
| 600, 100, 600 | Yes | 126 | 142 | 140 | 148 |
| 600, 100, 600 | No | 349 | 487 | 512 | 406 |
| 600, 100, 60 | Yes | 457 | 836 | 1,358 | 1,233 |
| 600, 400, 200 | No | 287 | 354 | 365 | 365 |
| 600, 4,000, 48 | Yes | 293 | 577 | 293 | 293 |
| 20, 100, 370 | No | 21 | 26; 5 never | 9 never | 6 never |
| 20, 4,000, 48 | No | 23; 3 never | 16 never | 32; 4 never | 32; 4 never |

With `T` = 600 s the audit spent under 0.5% in every run, so its policy was the limit, not its budget. A ticket's price also assumes a batch a millisecond, so fast streams' tickets
would have been underpriced fourfold. A dropper can lose whole slices of time today, so the worst case would not have changed; the measured one would.

## Chosen: hold the writes

The batches stay as they were. A busy stream's sealed batches wait for the budget, and leave in one write. The relay passes them on in one write.

1. **Busy** means that an eighth of the recent batches opened within a budget of an earlier one. The estimate follows the holds that the stream would have had, so it does not feed on its own choice.
   Counting messages would have delayed a stream of short clumps for nothing.
2. **A chain** wins back the subscriber's signature checks. Each frame has 16 bytes of the previous batch's hash, in the place of two fields that are implied after the first batch, so it costs no byte. The last
   signature of a read vouches for the others. The chain must not cross a generation, or a leaked former key would vouch for current frames. Relays and auditors check every signature, or a publisher could frame a relay.
3. **A held stream causes no round.** Its next message seals a batch that is due. Its batch count stays within 5%, and the trials deliver held batches at the end of their hold.
4. **One system call for each write.** crypto/tls makes one for each 16 KiB record. The write deadline, and a wake-up of the link's writer after each 32 KiB, went in the same commit.
5. **A hold ends at 32 KiB,** for the [gateway](gateway.md#the-added-delay). That came after the figures below. It cost the publisher of 20,000 messages a second 0.5 µs a message, in one pair of runs on a saturated host.
6. A round of over 32 links spreads its writes over the cores, as it does its signatures. That was not measured.

The stream simulation runs each seed with held writes too. 12,000 such histories kept the promise.

## What each gains

`scenarios/cost/published.toml` for 12 s, the variants side by side on 8 idle cores each, three times. µs of CPU time for each delivery; the relay's share varied between 22 and 37 in any variant with holds.

| Variant | Subscriber | Relay | Publisher | p99, ms |
|---|---|---|---|---|
| All | 39.0; 37.5; 34.5 | 22; 37; 22 | 4.4; 4.3; 3.8 | 15.7; 15.2; 14.7 |
| Without the chain | 46.7; 43.3; 41.0 | 23; 37; 24 | 6.3; 4.2; 3.8 | 16.8; 16.3; 15.7 |
| Without holds | 74.6; 49.9; 46.9 | 30; 52; 44 | 9.2; 6.2; 5.7 | 6.4; 6.2; 6.0 |

The publisher of one stream with 20,000 clumped messages a second, in µs for each, beside nats.go's 6.9 to 7.7:

| Variant | µs |
|---|---|
| The third release | 11.2; 11.3; 10.8 |
| Holds, on a shared host | 11.7 |
| And no round for a held stream | 8.9; 8.9; 8.7 |
| And one system call for each write | 6.7; 6.7; 6.4 |

Holds alone gained that publisher nothing, which was the second wrong guess: it still woke every 1.5 ms to sign, and made three calls and a wake-up for each write.

### With holds that end at 32 KiB

That publisher takes **1.03 times nats.go's CPU time, and misses the target of 1**: the mean of 27 pairs of runs on idle machines, from 0.95 to 1.14 (`bench-peers --only clients --client-cases clumped`). In a profile on a shared host:

| Share | Work |
|---|---|
| 27% | The scheduler, mostly for the generator's own sleeps |
| 26% | Five writes for each hold, a quarter of that in TLS. nats.go has one connection |
| 17% | Hashes and signatures: 44 µs for each signature after a sleep |
| 7% | Allocating frames, probably page faults of a history that still grows |

Signing a hold's batches together, with warm caches, was built (commit 185a6998) and removed. It gained 7% in 18 alternating runs on a busy host, whose results ranged over 40%, and 1% on an idle one: 1.03 times
nats.go against 1.04, in nine pairs each. Larger holds would meet the target, at the cost of the gateway's delay. Writing on the caller's goroutine would save a wake-up for each hold, about 3% by the profile, but one publishing goroutine could then no longer use a second core.

## Costs

- A busy stream's median delay rises from about 1 to 7 ms, and its p99 by 8.5 to 9.5 ms.
- The hold counts toward the stream's deadline, and equally at every relay.

## Not built

| Option | Why |
|---|---|
| Hold every stream | 7% fewer reads on 500 Zipf streams (computed), for 10 ms on each message of a slow one. |
| Nonces computed in advance, for cheaper signatures | A cloned virtual machine would reuse one, and reveal the key. |
| The budget as a setting on the ledger | The sponsor runs the publisher. |

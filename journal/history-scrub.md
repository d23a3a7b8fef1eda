# Scrubbing and repairing the history

## Problem

One altered byte in a different old record on each of three nodes, and one anonymous export, ended in a ledger at its
genesis. Each node answered damage by discarding everything, although every record still had two intact copies.

## Options

| Option | Result (by argument) |
|---|---|
| Keep discarding, but one node at a time | The snapshot transfer that should refill it reads the sender's damage |
| Fetch the record through `GetInclusionProof` | Needs a client, a signed checkpoint and intact hashes on the peer, and one call for each record |
| **Fetch frames over the peer connection** | Chosen. The file is the same on every node, so a repair is a write at the same offset |

Offsets and hashes are recomputed locally, and each pass ends by comparing its root with the one in memory. A read that
meets damage only starts a pass at full speed. Starting near the damage would be quicker, but the stored offset and
hashes there may be what is damaged.

A start used to reread the last 100,000 records and discard everything on one bad checksum, which is the same fault for
recent records. It now needs 52 bytes to be intact: the last length, two offsets and one hash. A test alters every byte
of a store in turn and requires all the others to be repaired.

## Limit

A pass used to stop at a record that no peer holds. It now [skips it](bugs/fixed/scrub-stops-at-shared-damage.md).

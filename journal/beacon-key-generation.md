# Key generation over the Raft log

**Problem.** The beacon needs a key that no minority knows. A member may crash in any phase, or return with an empty disk, and must still end with a share. The seeded simulation must replay key generation exactly.

## Options

**kyber's `share/dkg` (v1.3.3).** Read, not built. Its source assumes things that do not hold here:

| kyber | consequence |
|---|---|
| `Deals` skips the dealer's own share, which lives only in memory | A crash after dealing loses part of the member's share, unless the polynomial is stored or derived. |
| `computeDKGResult` leaves a member whose deal is missing out of `QUAL` | A member that is down during the session is not a holder afterwards. |
| The caller decides when each phase has ended | Every member must process the same set of deals, so it needs timeouts in the log. |
| `ecies.Encrypt` reads `crypto/rand` | Seeded runs differ. |
| `tbls.Recover` checks each share with a pairing | 3 pairing checks per round instead of 1. |

**Our own state machine on kyber's `share` package.** Chosen. The log gives a total order, so "the first majority of deals" needs no timeout. Every deal encrypts a share to every holder, the dealer included, and stays in the replicated state. A member is then a pure function of its node key and that state. The tests create a new `Member` for every step, which is a crash after every step.

## Measured

`go test ./internal/beacon -run xxx -bench . -benchtime 300ms`, one run on a shared 32-core EPYC VM, 5 members:

| operation | BLS12-381 | `beacontest.InsecureCurve` |
|---|---|---|
| key generation, all members | 77 ms | 11 ms |
| sign one share | 0.37 ms | 1.3 µs |
| combine and verify | 3.4 ms | 19 µs |
| verify | 2.2 ms | 2.4 µs |
| verify, in a batch of 128 | 0.48 ms | 2.9 µs |

A round costs 5 signatures and one combination: about 5 ms on the real curve and 25 µs on the insecure one. The simulation therefore swaps only the curve, and runs the production protocol.

## Wrong guesses

- **Excluding the accused dealer after a complaint.** With three members and a complaint after activation, the victim has no share to deal and the accused may not deal, so the resharing never completes. `TestComplaintReplacesInvalidDeal` found it; the exclusion was removed in 493f71d. Members do not lie, so a retry with every dealer is enough.
- **Rejecting a removal that leaves too few holders** (6daa3b6, removed in ff7a157). It still stalled the beacon when a live member was removed while another was down. Keeping the leaving member in the Raft group until the resharing ends needs no rejection.
- **Sealing rounds before the key exists.** An export could then end before the deals that define its key. Seals now wait for the key.

## Resharing replaced by a new key

**Problem.** Resharing kept the secret, the deals stay in every export, and a member's decryption key derives from its node
key. The node keys of a majority of any earlier member set, two of three, therefore gave the secret and every future round,
which breaks P1. `TestRetiredMajorityCannotPredictARound` signed a later round with two retired keys before the change.

| Option | Result |
|---|---|
| Tell operators to destroy retired keys | The earlier state. A leaked key, the usual reason for a replacement, cannot be destroyed |
| Keep the deals out of the history, and erase old shares (reasoned) | A member with an empty disk could not recover its share, and a copy of an old disk would still hold one |
| **A new key for each session** | Chosen. It also removes the Lagrange weights and the second kind of deal |

Activating the key at the last approval would be wrong (reasoned, not built): a sealed round could have two signatures,
and an export that ends at its seal would not contain the key that signed it. The key becomes active only when no round is
unsigned (`TestSealedRoundIsSignedByTheKeyOfItsSeal`).

The cost is that an inclusion proof needs the current key. Signing each new key with the old one would not help, since
retired members can sign with the old one too. For the same reason they can still forge a branch of the history.

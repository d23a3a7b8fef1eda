# Who can control the beacon's key

**Problem.** Under rules 1, three short programs broke the beacon, and `verify` accepted each result under the pinned genesis:

- The last dealer subtracted the earlier commitment from its own, and so chose the key.
- One member replayed the admin's public removals at the genesis until it was the only member. The admin needed no replay.
- A history held a whole voting period in 0 ms.

`verifier/forgery_test.go` keeps these and the variants below. Options marked "reasoned" were not built.

## The key

| Option | Result |
|---|---|
| Commit to each deal, then reveal it (reasoned) | A member that crashes between the two needs a stored secret, and a missing reveal needs a timeout. Refusing to reveal still biases the public key |
| Approval by every holder (reasoned) | A cancelling dealer cannot give all of them valid shares, but one crashed member stops key generation |
| **A proof of possession in each deal** | Chosen. 48 bytes and one pairing check per deal, and no further phase |

The last dealer can still select among public keys. It cannot evaluate a round under any of them, so the draws stay unbiased.

## Changes of members

| Option | Result |
|---|---|
| Only a handover: the old key signs a checkpoint that covers the new one | Stops offline forgery. But honest nodes sign whatever the admin commits, so the admin replaces them with its own nodes on the live ledger |
| Only approvals by the holders | Stops that. But approvals are public: those of "remove 1" and of a later "remove 2" are both valid in a fork of members 1 to 3, and leave member 3 alone |
| Approvals only once unapproved members would be a majority (reasoned) | Leaves the first replacement a single command. But the admin and one member of three are then a majority, and the extra step first appears in an emergency |
| **A handover, and approvals of every change** | Chosen. It costs one round, and one offline command on a majority of the hosts |

The third option was the first plan. It also needed more state than the fourth.

No key exists at the genesis to sign a handover, so a change made then waits for the first key. Steps of key generation signed
only a session ID, which repeats in a fork; they now sign the holders and the deals.

## The upgrade

Rotating the key when rules 2 begin would leave their first rounds to a key that one member may have chosen, and a forger
could stay in that interval for ever. The rotation therefore starts when the rules are scheduled, and they wait for it.

A forger can also branch off under rules 1 and replay the public activation. The verifier therefore ignores the keys of rules 1,
and requires that a majority of the genesis members, or of the members at a known checkpoint, approved a proven key. With one
of three founders replaced, the first two approvals may include only one founder, so a late approval is recorded too.

A history that never leaves rules 1 cannot be authenticated: a chosen key looks like any other, and genuine rotations have no
handover. It verifies with a caveat. Short rounds are refused under both rules, because no release has proposed one.

## Reveals

A node checked only the newest reveal of each batch of entries, so a leader could put an invalid one before it. Checking all
of them would cost a pairing for each round of a replayed log. A node now checks those that no later signed checkpoint covers.

## Not solved

A leader that violates Raft can show members different seals, and choose among the resulting values. Preventing that needs
Byzantine consensus, and more than two thirds of the members for each round.

## What remains

- Raft assumes that members do not lie. One that does can stall the beacon. As the leader it can also show honest members different logs, obtain their shares of each, and choose among those values.
- The last dealer can try several deals to influence a few bits of the *public* key. That tells it nothing about the secret or about any round.
- The node keys of a majority of the present members, together with an export, recover the active key. Replace a member whose key has leaked.
- The node keys of a majority of an earlier member set can sign another history from that time on. See [verification](../docs/verification.md#what-is-not-checked).
- If the node keys of a majority are lost, only a [restore](../docs/ledger-administrator.md#salvage-and-restore) continues the ledger, under a key without a handover.

# Small proofs, and verification from a signed state

## Problem

The first promise is a verdict that anyone can recompute. That took the whole history: 16 hours after a year. An inclusion proof needed the beacon's key from such
a verification, and for a payment it held the whole settlement, 3.4 MB.

## The key chain

A proof must lead from the genesis hash to the key that signed a round, across changes of members.

| Option | Result |
|---|---|
| Replay the approved changes of members, and take node-key signatures | Approvals are public and name no order, so a forger can apply only the removals until its own member is a majority |
| The approvals of each key, as the verifier of an export uses | Their transcript covers the session's holders, which no record lists; a node would have to replay to learn old ones |
| A new event for each key | Covers only keys made under rules 4 |
| The deals of each key (chosen) | The key is the sum of their first commitments, so no list of holders is needed, and it works for every history since rules 2 |

The first link's deals are signed by a majority of the genesis members. One of those is honest, and each proves possession of its secret, so nobody below a majority of the holders can
sign. Each later link's deals are in a history that an earlier key signed, which the handover guarantees. The history does not say which key signed a round, so the builder tries the
sessions from the newest. A network whose members changed under rules 1 may have no first link, and then needs an export.

## A payment

| Option | Result |
|---|---|
| A root in the settlement | It is inside the same leaf of 3.4 MB |
| An event in the next record | That record may close many cases, or be a settlement too |
| A root in the round's signed checkpoint (chosen) | The proof is a checkpoint, a payment and one path. Earlier rules sign the same bytes as before |

## A case

The closing record has every panel and vote. The proof adds each panel's signed round and the membership, which the panel names by its hash, so the membership needs no inclusion proof of
its own; its record is the settlement. The jurors' signatures are left out.

| Adversary | With the signatures (21 records of about 300 bytes, and the records that bind the keys) |
|---|---|
| A minority of members | Adds nothing. A round needs a majority's shares, so an honest member has checked each vote against the juror's key |
| A majority | Adds nothing. The membership and each binding of a key are records that the same majority signs, so it seats jurors whose keys it holds. Only a replay shows that their stakes were paid |
| One member, before rules 4 | Would help: only the node that took a vote checked it. `verify` prints a caveat for such a proof, and an export shows the signatures |

## Signed states

| Option | Result |
|---|---|
| The state's hash in the signed round | Snapshot bytes become consensus-critical for ever, and every verifier pays for encoding them |
| Each member attests the hash of its own snapshot (chosen) | Releases that encode differently only lack a majority for that hour |

The deals' transcript binds the holders to the key, so the key chain also shows whose attestations count. Each capture pauses the application of entries as a local snapshot does.

**Wrong guess.** The first version accepted the holders of any key in the chain. An independent inspection showed that founders who had long been replaced could then attest an edited present
state with the true root. A state must now await a round of its signers' key, and the verifier must replay a reveal after it. The true reveal verifies only under the key of that time, and a false one changes the root.
That was not enough: a forged state could hold the true key as a pending one, which the next record activated. So the signers' key must also be the state's active key, and that of the first reveal.

An empty node [starts from such a state](catch-up.md#an-empty-node) too.

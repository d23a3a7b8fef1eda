# One lying ledger node

**Problem.** The ledger replaces a blockchain for parties that distrust each other, yet each node believed every other, and each client
believed the node that it had picked. On a cluster of five, one modified follower moved half of a sponsor's balance with a signature of
zeros, ejected an honest relay in 0.23 s, stopped all nodes for good with one invalid reveal, paid out 70 future epochs in a history that
`verify` called authenticated, gave a daemon a false publisher key and member list, and made honest nodes refuse a client.

**Model.** One member lies in any way, and counts against the bound on crashed members. Raft stays, so a member that breaks Raft's own
rules can censor, stall or fork; that must be detectable, and must move no money.

## Rules

1. **A node applies only what it has checked itself:** each transaction's signature, each reveal, each key generation step. A lineage never comes from the log.
   This holds under every rules version, because no honest node of any release proposes such an entry. In a rolling upgrade only an attack makes old and new nodes differ, and the minority then exits.
2. **A proposer signs its batch,** and the leader appends a forwarded batch only if its sender signed it. A forged entry thus names its signer, or else the leader. The signature is a last command that earlier releases ignore.
3. **A member's word is an `Attestation`:** its node key's signature of a kind, the network, the lineage and a body. Seal windows, sightings and checkpoints use it.
4. **A seal needs a majority's windows** (rules 4). Each member signs, for the next round only, the times that it might choose as the leader.
5. **Relays are the second source of time** for a step of over two minutes.
6. **A client believes what two members say:** results of transactions, answers to queries, events and final errors. A view, and `Client.Watch`, follow two members, and yield a state that both have shown.
   A node refuses a client only if it lacks the history marks of two members. Members that were added under rules 4 are learned from any one, by their approvals.
7. **Members sign each checkpoint,** and compare. `verify --follow` replays the history and saves two different checkpoints of one round as a proof.

The [threat model](../docs/threat-model.md#a-lying-ledger-node) lists what remains.

## Options

**Naming the proposer.**

| Option | Why not |
|---|---|
| The leader stamps the authenticated sender | A lying leader frames a follower, and the honest nodes all repeat the accusation |
| The leader checks forwarded entries before it appends them | A reveal needs the state, and a refused batch is retried for ever |
| Each entry in a signed envelope | A signature for each transaction, and an unsigned entry is still anonymous |

**Replaying a stored log.** The prototype ignored every reveal that did not verify. A release that computes other records would then have ignored the *valid* reveals, on all nodes alike, and they
would have agreed on a rewritten history; until then such a reveal had stopped them. So an entry that the node itself recorded in an earlier run is applied unchecked, and must give a history that the reveal signs.
That also keeps a restart at a few pairings instead of one for each round. Putting the root into the reveal was rejected: old logs lack it, and a reveal from before a restore would stop every node.
A live node that has diverged now exits on a majority's heads alone. Peers of the first release report none, which the upgrade test noticed; an ignored reveal counts as their contradiction.

**Views.**

| Option | For | Against |
|---|---|---|
| A Merkle root of routes and cases in the threshold-signed checkpoint | One reachable node suffices; holds against any minority | Each route change and jury seat arrives up to a round late; omissions need an index for each filter; nodes must serve the past state of the last checkpoint; clients need the beacon's key chain; route encodings become consensus-critical; covers no acknowledgement |
| One signed digest for each filter | Omissions show | The same delay; a busy sponsor's view rarely equals the state at a seal |
| Agreement record by record | No starvation under constant change | A view is then no state of the ledger. Comparing each state with the other member's last eight does as much |
| Two watches (chosen) | No delay beyond the slower node, no new format, any rules version; a withheld change shows as a difference | Twice the watches and their traffic; a daemon must reach two members, as it must to be paid; **two colluding liars defeat it** |

None of the rejected ones was built. The second member could send hashes instead of records; that is untried.

**Queries and events.** Balances, records, lists and events were at first one node's word. The choice was made again for them:

| | Checkpoint proofs (computed) | Two members (measured) |
|---|---|---|
| Delay | Up to a round, 2 s, for every changed record | That of the slower of two concurrent calls |
| A page of 2,000 streams | 1 MB of paths, and no proof of an omission without an index for each filter and order | Sent twice. 400,000 streams take 3.0 s, against 1.5 s from one node on a quieter machine |
| A settlement | Rehashes a tree over all 46,000 relays and streams | Nothing |
| Holds against | Any minority | One liar |

Proofs are the stronger of the two only on ledgers of five or more, against two colluding members, who can already pay an absent relay. Verdicts and payments, which matter most, [have proofs](small-proofs.md) too.

- **Wrong guess: that concurrent calls read at one point of the log.** They do on loopback. An independent review put the members 0, 35 and 70 ms away, and one of four reads of a balance that changed 200 times a second failed after 10 s.
  After all members have differed, each now reads just after its next seal. Running that read on the applying goroutine would make the match certain, and would let anonymous callers delay transactions.
- **Wrong guess: that a common prefix suffices for events.** A liar could answer with one event each time, and was never outvoted. A batch must now be half as long as the other.
- `GetNetworkStanding` sums every stream and changes with each report, so it stays one node's word.

## Wrong guesses

- **That time needed only an upper bound.** The design had members attest "my clock has reached T". An independent review showed that 600 backdated seals then hide an outage, in which juries expire and relays go unpaid.
- **That history marks needed signatures.** Two marks from two authenticated connections do the same, with no key to follow.
- **That two known members are always reachable.** The administrator's own guide replaces one founder of three and loses another, and its commands then failed. Hence the approvals in `Network.member_additions`.
- **That equal states give equal records.** `Sponsor.issuer_heartbeats_ms` changes without waking a watch, so two members' copies differed for good, and a robustness run found closed streams that never ended.
  The view drops that field, and the simulation now checks that every other change of a relay, route or case is reported.
- **That a median makes a status safe.** With a previous value of 0, it took a liar's earlier launch time, and a liar could freeze the epoch or hide an outage. Those fields now count as records.
- **That any relay's dissent should stop a step.** One relay could then stop the ledger after an outage. Without a limit it needs over 15% of the stake.
- **That a salvage should refuse a log that ends with an invalid reveal.** That gave the liar a veto over the recovery from it.

## Throughput

Checking every signature on every node halved the ledger's writes. [shared-signatures](shared-signatures.md) has the figures and the remedies.

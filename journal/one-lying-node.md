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
6. **A client believes what two members say:** results of transactions, members, routes, keys, run logs and final errors. A view watches two members, and publishes a state that both have shown.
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

**Leases.** A lying leader can withhold entries from a follower and answer its read index, so two members showed a superseded run as the last one, for ever.

| Option | Judgement |
|---|---|
| The follower compares its applied index with its peers' reports | Of three nodes only one other honest peer is ahead, and it could be the liar |
| The publisher starts its lease at the answer's time | It needs the network's time, which it has from the same two members |
| The answer states its age | A liar shortens every lease, unless ages must match too |
| A node answers only from a recent state (chosen) | Transactions already wait for that. The overlap lasts 68 s longer, and a ledger that seals no round renews no lease |

A node's clocks are the majority's. So a follower that restarts on the old state, and has a majority only with the liar, believes the liar's frozen clock; a review found that. Its own clock
would close that case, but one crash and one fast clock among three nodes would then stop every confirmation. The threat model states it instead.

The test delays the seals by a dispute of clocks, not by a modified leader; the follower sees the same. The tests of the other lies now run on five nodes too.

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

The target was twice etcd's writes with every node checking. **It is missed.** `bench-peers --only ledger --ledger-duration 5s`, idle, alternating:

| Version | Writes/s | etcd's | Ratio | Server CPU for each, µs |
|---|---|---|---|---|
| Third release: one node checks, and nobody confirms | 52,201; 51,541; 57,045 | 31,061; 30,882; 34,164 | 1.68; 1.67; 1.67 | 126; 121; 112 |
| Every node checks once, and a second confirms | 25,667; 26,332; 26,051 | 31,916; 34,991; 32,417 | 0.80; 0.75; 0.80 | 271; 264; 262 |
| That, with each batch checked on every core (f25d1345) | 25,245; 27,313; 27,735 | 29,892; 33,081; 32,640 | 0.84; 0.83; 0.85 | 292; 272; 274 |

The second row ran in a set of its own. A cache of verified digests makes it five checks of a transaction instead of seven; its gain was not measured alone, and neither was the cost of the confirmation.
A profile gave signatures 55% of the servers' time. I expected more from the last row, because the applying goroutine had 61% of it.

**Roofline.** A batched check costs about 25 µs, so five nodes spend 125 µs on a write before anything else. Twice etcd's rate on the same ten cores leaves about 155 µs at full use, and the rest of a write takes about 95.
The benchmark's batches of 64 have about 37 different signers, so one signature for each signer and batch saves only 42% of the checks (computed).
One signature for a client's batch needs either an aggregate signature, for which no well-kept library exists, or a session key to which each account delegates. The latter adds about 300 bytes to a transfer of 140, for ever,
and would reach about 1.5 times etcd (guessed). Full scale needs 13 transactions a second, so neither was built.

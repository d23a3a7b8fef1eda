# One lying ledger node

**Problem.** The ledger replaces a blockchain for parties that distrust each other, yet each node believed every other, and each client
believed the node that it had picked. On a cluster of five, one modified follower moved half of a sponsor's balance with a signature of
zeros, ejected an honest relay in 0.23 s, stopped all nodes for good with one invalid reveal, paid out 70 future epochs in a history that
`verify` called authenticated, gave a daemon a false publisher key and member list, and made honest nodes refuse a client.

**Model.** One member lies in any way, and counts against the bound on crashed members. Raft stays, so a member that breaks Raft's own
rules can censor, stall or fork; that must be detectable, and must move no money.

## Rules

1. **A node applies only what it has checked itself:** each transaction's signature, each reveal, each key generation step. A lineage never
   comes from the log. This holds under all rules versions, because no honest node of any release proposes such an entry.
2. **A proposer signs its batch.** The leader appends a forwarded batch only if its sender signed it. So an invalid entry names its signer,
   or else the leader, and nobody can frame another member. The signature is a last command that earlier releases ignore.
3. **A member's word is an `Attestation`:** its node key's signature of a kind, the network, the lineage and a body. The machine checks it in one function.
4. **Time (rules 4).** Each report between members attests a *time limit*: the greatest of the member's clock plus the allowed lead, its previous limit
   plus the elapsed monotonic time, and the ledger's time. A seal carries the limits of a majority of the key holders, none below its time.
   A limit stays true for ever, so a replay gains nothing, and the ledger's time feeds back no lead, so nobody can ratchet it.
5. **Relays are the second source of time.** A keepalive carries the relay's clock. A member attests a step of over two minutes only after it has served
   for one report timeout, and not while the stake-weighted median of the relays that it hears contradicts the step. `--trust-clock` overrides that.
6. **A history mark needs signatures.** Each member attests each sealed checkpoint, and the members exchange those attestations. A response carries the newest mark
   that a majority has attested, and a client adopts it only with the signatures of two members that it knows.
7. **A daemon believes what two members say.** A view watches two members, and takes a route, sponsor, relay, case or member list, or its removal, only when both
   show the same. A difference that lasts replaces the watched members. A client adopts a new member list only after a second known member has confirmed it.
8. **A witness** (`verify --follow`) replays the history as it grows, and polls every member's attested checkpoint. Two signed checkpoints of one round and lineage that differ
   prove a fork, and go into a file that `verify` checks offline.

## Options for rule 7

| Option | For | Against |
|---|---|---|
| A Merkle root of routes and cases in the threshold-signed checkpoint | One reachable node suffices; holds against any minority | Each route change and jury seat arrives up to a round late; 0.5 kB a route; omissions need an index for each filter; nodes must serve the past state of the last checkpoint; clients need the beacon's key chain; route encodings become consensus-critical |
| One signed digest for each filter | Omissions show; one path for each update | The same delay; a busy sponsor's view rarely equals the state at a seal |
| Two watches (chosen) | No delay beyond the slower node, no new format, any rules version; a withheld change shows as a difference | Twice the watch traffic; a daemon must reach two members, as it must to be paid; two colluding liars defeat it |

**It deletes** the deferred verification of reveals, and the client's fallbacks for nodes without marks or calls.

**What remains,** for the threat model: a leader, and any member can claim to be one, can censor, delay, date seals early by up to the lead, fork, and so choose
between two values of a round. Single queries and acknowledgements are one node's word unless the caller asks for an inclusion proof. A member can restart key generation until it is removed.

# Issuers sign, and one of them counts

## Problem

Every request for a stream went to its home issuer, which held a lease for each subscription and a fixed share of each
relay. More issuers added nothing for one stream, four stopped issuers of eight stranded their shares at 38% full, and about 1,000 lines moved leases,
counts and claims between issuers. A join cost six signatures.

## Model

[docs/admission.md](../docs/admission.md) describes it. In short:

1. A ticket is a hash chain of stages under one signature.
2. Any issuer signs any stream from the token, the service key and cached terms (`audience.Placer`). One request holds a watchlist.
3. One issuer counts (`audience.Counter`). It gets ticket events afterward, and answers with room and rights. It alone reports audiences and weighs receipts, so claims have one stage.
4. A quota limits liability, not admission. Past it a ticket is best effort, and a relay is liable only for its own position.

Deleted: leases on the join path, home issuers, redirects, capacity shares, reserve and separately signed limited tickets, moved subscribers, remote
releases, isolation, forwarded and late claims, and the other issuers' counts in the weights.

## Options

| Option | Why not |
|---|---|
| Count a sample of 100 reporters for each position, who report each epoch; the others never renew | The mean stream has 50 subscribers, so nearly all would report, twice as often as they renew now. After a fall from 500,000 to 500 the sample is empty until tokens expire. It adds a 10% error to P2's weights. |
| A counter for each shard of streams | Account limits and relay loads span streams, so it keeps the second stage of claims and the other issuers' counts. Every issuer already recorded every stream's load. |
| Each issuer counts its own clients, and the ledger adds up | Issuers times streams reports, and a client that moves counts twice. Rules 3 did that. |
| Clients report to the counter directly | A page knows only URLs, and a watchlist would need several connections. |
| Give a vacant position's subscribers new slots | A relay would return from a brief maintenance without subscribers, and so without an audit. |

## What an independent review changed

| Find | Change |
|---|---|
| The long stage was covered but uncounted, so hoarded tickets could overload an honest relay | It is best effort |
| Room was frozen while the counter was unreachable | An issuer spends only its part between two answers, and an uncounted grant is best effort |
| A counter that is cut off from the other issuers would replace the audience with its own part | It reports only while it hears from every issuer that sends heartbeats |
| A relay could recompute the hidden stages | The last hash is secret for every holder |

## Wrong guesses

- That 1/n of the room is an issuer's part. An answer lacks what the others have spent since their own, so eight issuers covered 114 tickets of a quota of 75. With 1/(2n − 1) they stay below the capacity of 100.
- That the limited stages can be left out of a renewal. A relay would then tell a renewed subscriber from a sentinel's sample by the length of the chain.

## Results

`bench-join` on 32 idle cores, with one core for each issuer. [docs/benchmarks.md](../docs/benchmarks.md#separate-devices-join-one-stream) has the commands.

| | Before | After | Target |
|---|---|---|---|
| CPU for one join, median of three | 797 µs | 660 µs: 0.83 | 0.7: missed |
| CPU for a watchlist of 50, median of three | 19.2 ms | 5.5 ms: 0.28 | 0.2: missed |
| Joins a second, four issuers over one | 1.0 | 2.6, in one run | 3.5: not shown |

The TLS handshake was most of a single join, and two signatures for each stream were most of a watchlist. [join-cost](join-cost.md) continues from there.

## In the trials

`granting.Planner`, `audience.Counter` and `claims.Store` decide every grant, report, claim and audit ticket of a trial, for all 2 million subscriptions. Two shortcuts keep a run short: a subscriber renews only
when its rights are next needed, and a counter with over 100,000 subscriptions ticks four times an epoch, not twenty. Representing the quiet subscribers by inherited counts was
rejected, because those have no account type, and so bypass the weights.

## Known costs

- A change of the counter loses the grants that it had not yet reported, until their renewal, and the claims of one of the two counters for that epoch.
- If a sponsor has more than 1,000 relays, two counters can each win a range, and an account's limit then applies twice in that epoch.
- Two processes with one `issuer_index` both count. The daemon [detects that](bugs/fixed/second-relay-replica-goes-unnoticed.md).
- An account's subscriptions of one stream and hour share a primary. They used to be spread over the positions.

# Clients, connectors and access: finds and results

A tester of the clients ran the programs of 130dd531 as separate processes. The host's load was 40 to 330 on 32 cores, so no time below is exact. The scripts are in test/reproductions, and each has its file in journal/bugs.

## Finds, worst first

| Script | What went wrong | Runs with the fault | State |
|---|---|---|---|
| `clients/returning-relays-keep-replaced-value` | After relays returned from maintenance one by one, 189 of 200 streams had a replaced value, without a gap | 3 of 3 in which those relays held the streams | Fixed |
| `clients/partitioned-refill-restores-replaced-value` | The same for 10 of 10 streams, after one restart during a partition | 2 of 2 | Fixed |
| `clients/fleet-return-restores-replaced-value` | The same when all relays return at once | 3 of 3, after the first fix | Open |
| `clients/refill-asks-three-empty-peers` | A rolling restart of seven relays lost the values of 3 and 5 of 500 streams | 2 of 2 | Fixed |
| `clients/refill-delays-readiness` | A crashed publisher's stream kept a restarted relay unready for 25 s with 5 relays, and 366 s with 12 | 2 of 2 | Fixed |
| `clients/restart-with-large-replay-stops-output` | A gateway that started above its store's limit stored nothing, and repeated its output | 2 of 2 | Fixed |
| `outages/standby-claims-precede-restarted-counter` | After a restart of the counter, a relay that served nobody lost 35% of its pay instead of 99% | 2 of 2 | Fixed |

Each script passed with `CONTROL=1`.

## What held

| Run | Result |
|---|---|
| 48 readers, `subscribe --latest --cursor-file` and watchlists in Node, started at 25,000 changing retained subjects. 27 commands ended by a token's expiry, 21 by a revocation and 20 by a signal, and resumed. Tokens expired in Node too. Meanwhile: 8 killed and 4 paused relays, 5 outages of the ledger beyond a lease of 10 s, a killed issuer and a new publisher | 1,451,759 deliveries. Each reader had exactly the values before its first live message, then every message once and in order, and no gap |
| Two issuers of 77964582 with a revocation in force: an upgrade of one, of the other without the ledger, a new service key without the ledger, and a rollback of one | 48 joins by released and new clients: the revoked account was denied, and the others admitted. Two lasting subscriptions missed nothing |
| A revocation just after a change of the service key, with no issuer running | The account's messages stopped within 5 s |
| A gateway's restart with a replay on half of its volume | Nothing was discarded or repeated |

## Leads

- Seen once in 26 runs, on the overloaded host: `TestRelayKeepsAPeerBetweenBurstsThatBlockItsPublisherLink` in internal/stream/relay timed out in its last wait, just after the refill's fixes.
- Seen once: the released `subscribe` of that revoked account received nothing, but had not exited 8 s later.
- Read: a GET with `?latest`, or a JavaScript watchlist, that restarts among its last values is not told of a subject that was deleted meanwhile.
- Read: a relay with a subscriber takes a later frame across a gap only from three peers, even during its refill.
- Not run: pages with over 240 streams, large WebSocket audiences (an [earlier tester](tester-clients-03eb5fd5.md) ran both), NATS over WebSocket, receipts from JavaScript across an outage,
  claims after a change of the service key, an account's withholding limit across the upgrade, and a restarted counter's quota.

# The last fault check of rules 4 and wire 3

An independent check of the changes after 77964582, by a model that wrote none of them. The [history checker](../docs/robustness.md) recorded the clients of real processes under faults, and checked the record against each promise.
The host had 32 cores and a load of 60 to 330. "Own cores" are ten that only unpinned builds and tests shared.

## Promises and changes

| Change | Promises | Reached by |
|---|---|---|
| A follower believes only its leader; one signature check and one replication for each transaction | P1, P6, P7 | Partitions, clones, damaged disks and restores, with repeated submissions |
| Parallel settlement | P6, P8 | A build with `groupSize = 1`, because no network here has 2,048 streams. Nodes change to the ordinary build at their first clock step |
| The activation of rules 4; the relay's tick and link test | P6, P8 | Upgrades from three releases; relays' kills, pauses and clock steps |
| The publisher's start; the subscriber's timeouts and search; retries against issuers | P9 | The episodes, the probe `confirmations`, the gateway's history check, `honest-partitions` |
| Receipts sent straight to the counter, until 47aab58d | Withheld pay | The check `withholding`, with one issuer; the demo |
| Follow-up juries | P1, P2, P8 | No honest relay is ejected; the demo ejects a silent one |

## Runs

Every run is listed.

| Commit | Run | Cores | Record | Result |
|---|---|---|---|---|
| 3dae6462 | Seeds 920100 to 920104 | Shared | 1,583 faults, 120,000 transactions, 5.7 million deliveries | **Four networks failed**: finds 1 to 4 |
| 3dae6462 | Seeds 910134 (26 ledger faults, its share of `--faults 130`) and 910144 | Shared | 334 faults, 104,000 transactions, 1.2 million deliveries | Held; both failed before |
| 3dae6462 | `confirmations`, seed 920110 | Shared | 209,000 confirmed messages; 34 recreated names and 20 replaced keys next to ledger outages | Held |
| a050a4fd | Seeds 920200 to 920204 | Own | 1,387 faults, 149,000 transactions, 4.6 million deliveries | **Two networks failed**: finds 4 and 5 |
| a050a4fd | `confirmations` for 5 minutes, seed 920210 | Shared | 329,000 confirmed messages; 41 names, 39 keys, 16 outages | Held |
| a050a4fd | Seeds 920303 to 920305, with `groupSize = 1` | Own | 754 faults, 161,000 transactions, 149 settlements, 2.4 million deliveries | **One network failed**: finds 3 and 6 |
| a050a4fd | `go test ./test/gateway -run History -fault-rounds 5 -fault-seed 920220` | Shared | 36,049 confirmed messages, each read in two ways | Held, with no gap or duplicate |
| a050a4fd | `make demo`; `make known-bugs` | Own; shared | All 1,965,584 messages; two scripts | Both exit with 0 |
| a6a9c3c7, with the fixes | Seeds 920400 to 920404 | 22, shared | 1,235 faults, 354,000 transactions, 4.5 million deliveries | **One network failed**: find 7 |
| a6a9c3c7 | `confirmations`, seed 920410 | Shared | 209,000 confirmed messages; 30 names, 18 keys | Held |
| 0370d66b, whose receipts go through the issuer of the grant again | Seeds 920500 and 920501, `--scenario plain --faults 40` | Shared | 137 faults, 96,627 transactions, 454,971 deliveries | Held |

No run lost or repeated a transaction, forked the ledger, decided on a minority, ejected an honest relay or skipped a message without a gap.

## Finds

| | Find | Cause | Outcome |
|---|---|---|---|
| 1 | `sightings`, seed 920100: a dead relay was covered 0.4 s too long | Two nodes restarted with their clocks ahead | [Fixed](bugs/fixed/restarted-node-dates-sightings-ahead.md); [a slow clock](bugs/fixed/slow-majority-dates-sightings-early.md) remains open |
| 2 | `sightings`, seed 920103: a dead relay was reported for 3 s | A publisher's partly corrected clock | [Fixed](bugs/fixed/partial-clock-correction-misdates-service.md); [a publisher with one relay](bugs/fixed/uncorroborated-clock-misdates-service.md) remains open |
| 3 | `gaps`, seeds 920104 and 920304: a clean restart gave an uncertain gap | One or two ledger nodes were cut off | [Fixed](bugs/fixed/silent-ledger-node-makes-start-provisional.md) |
| 4 | `fees`, seeds 920102 and 920201 | A publisher made a last service report after its key was replaced, which has no free units then. In the first run the ledger already had that key's report of the whole outage. No pay was missing | A fault of the checker. It now permits that one line, from the replacement to the exit; a second model checked the change |
| 5 | `epoch_unpaid_time`, seed 920204: 1 s unpaid for a restart of 0.6 s | Overload; see below | The check is unchanged |
| 6 | `served_time`, seed 920304: a dead relay was paid for one slot | The ledger's time ran 0.55 s ahead, and the publisher dated an ended period again | [Open](bugs/fixed/ended-service-is-dated-again.md) |
| 7 | `epoch_unpaid_time`, seed 920404: three running relays were unpaid for 2 s | Relays of the third release; see below | Stated in the changelog, with no test of its own. The check is unchanged, and will report it again |

The code behind finds 1 to 3 and 6 is older than 77964582. Their tests fail without load.

**Find 5.** All five networks were starting or upgrading, and used 9.2 of the ten cores. Of the 14 relays that restarted within 9 s, the first seven missed no slot of 1 s, while the ledger's median read took up to 107 ms.
The last four missed two or three, while it took 110 to 470 ms. Three missed slots leave one unpaid. Slots have 10 s with default epochs.

**Find 7.** Two of five ledger nodes were killed 0.4 s after the request for rules 4, and served again 4 s later. For four slots only one member sighted each of the three relays, and rules 4 need two.
Those still ran befb9ec, which sends its keepalive to a fixed majority and is content with one answer. That is no overload. The released relay cannot change, and the exposure ends with its upgrade.

**Two gaps in other runs** were [false alarms of the simulator](bugs/fixed/simulator-rejects-permitted-gaps.md).

## `honest-partitions`

| Commit | Size | Cores used, of ten | Missing messages | Set-up | Lowest pay |
|---|---|---|---|---|---|
| a050a4fd | Full | Saturated | 909 of 5.3 million | 93 s | 96.3% |
| 77964582 | Full | Saturated | 674 of 5.3 million | 10 s | 99.7% |
| a6a9c3c7 | Full | Saturated | 795 of 5.3 million | 10 s | 93.3% |
| a050a4fd | Half | 4.8 to 8.3 | 0 of 2.8 million | 10 s | 99.5% |

No run ejected a relay or skipped a message between two that arrived. In the first, 806 of the missing messages were published in the ten seconds after the long partition healed.
Their subscriptions ended 13 s after their planned end, mostly with "did not answer in time" or late messages; the simulator runs relays at a lower priority than subscribers.
So the failure is overload: the earlier commit shares it, and half the size passes with up to 8.3 cores. The full size should need about 17, and was not run with them.
The slow first set-up coincided with other work on those cores, and did not recur.

Under this overload honest relays lost more pay than before: deductions of 1,516 and 3,649 against 315, of 2.2 million. That is within the simulator's limits. More frequent withholding receipts may explain it; that was not traced.

## Wrong guesses

- Finds 1 to 3 looked like overload, because the host's CPU pressure was over 70%. The exports showed dates that no delay explains.
- The first test of find 1 cut the restarted node off from its peers. Such a node stays in recovery, and takes no keepalive.

## Not checked

- A ledger member that lies, several issuers under the history checker, and a follow-up jury that is replaced.
- The probes `joins`, `budget` and `maintenance`; the race detector; the planted bugs of `make robustness-mutations`.

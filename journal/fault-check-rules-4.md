# An independent fault check of rules 4 and wire 3

The stream protocol, the issuers, the pay rule, the juries, and the ledger's catch-up, storage and trust were all replaced after
eccf565a. This check was made by a model that wrote none of it. It read the changes to the checkers, and recorded what clients sent and
got back on real processes. The machine had 32 cores and a load of 30 to 640 from other work, so no figure here measures speed.

## Promises

| Promise | Checked by | Result |
|---|---|---|
| P1: only a recorded, recomputable majority ejects | `juries`, `ejections`, `verify` | Held, but no relay of those runs drops messages |
| P2, P8: an honest relay keeps its stake and membership | `stakes`, `ejections`; two outages of 0.95 epochs | Held. Those two outages opened no case, so they tested no jury |
| P3: ejection within three epochs | One unreachable relay of ten | **Missed** in 4 of 6 runs (find 5) |
| P6: one history, durable, paid once, money conserved | Linearizability and the export's checks | Held |
| P7: no minority decides | `minority` | Held |
| P7: streams flow without the ledger; a stream belongs to the publisher that started last | `delivery`, `liveness` | **Violated** and fixed (find 1) |
| P8: an outage costs at most its pay | `unpaid_time`; partitions by nftables | **Violated** and fixed (find 4); also find 6 |
| P9: a confirmed message arrives once and in order, or in a gap | `delivery`, `gaps`, a second checker | Held, except for a recreated name (find 2) |
| A node with a corrupt directory repairs itself | Disk faults | **Violated** and fixed (find 3) |

Not checked: P4, P5, the statistical bounds of P2 and P3, lying ledger nodes and relays, browsers, the gateway, revocation, power loss,
epochs over 40 s, and more than one machine.

## Runs

[test/robustness](../test/robustness), one network each:

| Commit | Seed | Scenario | Faults | Deliveries | Result |
|---|---|---|---|---|---|
| 6e90eaac | 41001 | `plain` | 143 | 322,997 | Find 3; no export |
| 6e90eaac | 41002 | `second_upgrade`, from the third release | 112 | 277,531 | No violation |
| 8bc0be0e | 41003 | `growth` | 130 | 197,130 | The harness aborted at a compressed segment, which 36bf2429 fixed; no export |
| 0c1cf783 | 41004 | `upgrade`, without the episode `corruption` | 241 | 695,201 | No violation |
| 41cecce4 | 42001 | `plain` | 248 | 988,613 | Find 6 |
| 41cecce4 | 42002 | `growth` | 258 | 1,081,249 | No violation |
| 41cecce4 | 42003 | `second_upgrade`, from the third release | 182 | 281,293 | Find 1 |
| e3206ac3 | 42004 | `plain` | 144 | 484,193 | No violation |

The other runs used scripts outside the repository, which drive only the commands, and drop packets with nftables.

| Commit | Run | Result |
|---|---|---|
| 6e90eaac, 8bc0be0e, e3206ac3 | 4 minutes each of short stream lifecycles with reused names, takeovers and new keys. The first and third had ledger outages; the second and third, faults of single processes and partitions | 323 lifecycles and 1,112 subscriptions. Find 2 in the first, and find 4 in the second. No other confirmed message was lost, repeated or reordered. Four streams of the first were not fully refunded four epochs after their closure, beside ledger outages (find 7). The checker caught its 5 planted violations |
| 6e90eaac | A key replaced just before or after a ledger outage, 16 cases; the old publisher continues, closes or is cut off | No confirmed message lost |
| 6e90eaac | A name recreated likewise, 16 cases | Find 2 in all 8 that followed the outage |
| 6e90eaac | Three slow upgrades from the third release under traffic, with relays of both wire versions for 8 to 13 epochs | Wire 2 kept flowing under rules 4, old subscribers were told to upgrade, and nobody was ejected. The changelog lacked the limit of 12 epochs, and now has it |
| 6e90eaac, 0c1cf783 | 35 reproductions of earlier bugs in delivery and the ledger | 33 held. One is [the wait for a dead host](dead-host-limit.md), and one is find 5 |
| 8bc0be0e | Three planted bugs: a double payment, an outage that counts as observed, a replaced publisher that exits with 0 | All caught |

## Finds

1. **One relay's pause stopped a standby during a ledger outage,** up to e3206ac3. The standby runs provisionally. A relay that resumes from a pause
   reports its run as stalled, and `isBlockedWithoutLedger` lets that one report move the old publisher above it, so the standby exits as
   superseded. If the ledger had registered the standby just before the outage, the old publisher exits at its return, and the stream has
   no publisher (seed 42003). Both exit with an error, and subscribers get gaps. To reproduce the first half: run a publisher, kill the ledger,
   start a standby with cached routes, and pause one relay for 8 s. One run each with no pause and with 5 s held.
   94eec132 requires most relays' reports. On e3a4bcf4 pauses of 8 and 9 s held; no seeded run followed that fix.
2. **[A stale first grant binds a closed stream](bugs/fixed/stale-grant-binds-closed-stream.md).** Since fixed.
3. **A torn `history/layout.v1` stopped a node at every start,** and after a restart of all nodes the whole ledger. deff2b48 fixed it.
4. **[Keepalives waited in TCP's backoff](bugs/fixed/keepalives-wait-in-tcp-backoff.md).** A partition of 8 s cost 11 to 12 s of pay, and one of 14 s once cost 27 s.
   On e3206ac3 they cost 6 and 12 s, in two runs. The first guess, that open requests kept a connection from being closed, was wrong: nothing closed it.
   test/robustness cannot see this, because its proxies drop no packets.
5. **An unreachable relay is often ejected late. Open.** With ten relays, epochs of 40 s and 280,000 deliveries in each, it took 2.62 epochs (8bc0be0e), 2.94 and 3.15
   (0c1cf783), and 3.09 and 3.21 (41cecce4). The case opened after 0.56 to 0.86 epochs. On 6e90eaac, at a load near 200, none opened within four; its logs were not kept.
6. **A running relay was unpaid for 97 ms** in seed 42001, next to two restarts of all ledger nodes, at a load over 400. Starvation was the first guess; [the rule had a hole](bugs/fixed/short-return-of-the-ledger-is-unpaid-time.md).
7. **Late refunds are the rule's own wait.** A closed stream keeps the pay for an outage while the outage is listed, in case its publisher reports. That is `1.5 T` and two graces
   of the ledger's running time, and then until a settlement: 3.5 epochs of 12 s, plus any later outage, but 2.6 of the default length. The run's record was not kept.
   `TestClosedStreamIsRefundedOnceItsOutageExpires` reproduces waits of over four epochs, and requires a full refund at that bound, which the guide now states.

## Changed checks

| Change | Judgement |
|---|---|
| `gaps`: no relay fault permits a gap; no open bug excuses a violation. test/datapath no longer accepts rewinds or gaps after moves. Expected failures match their violation. ledgersim adds forgeries and watches | Stricter |
| `gaps`: a clean restart may have a gap during *any* fault of the ledger, even a minority's | **Weaker, without a reason.** Such faults run back to back, so only the restarts at a run's end are judged. In three records it excused 15 of 19 restarts; the 4 beside a minority's fault had no gap |
| `gaps`: each restore excuses one uncertain gap of every subscription, at any later time | Wider than its reason |
| `ejections` recounts the last jury on downtime, but takes the earlier confirmation from the ledger's word. ledgersim casts no vote of downtime | No fault test recomputes both confirmations |
| `ejections` detects rules 4 by an activation or a case | Wrong in a run without either: it reports the dead relay's suspension |
| The bounds on carried and reported service in `served_time` and `unobserved_time` are off under rules 4. `sightings` replaces them, with a sum since the launch that credits each relay with the reports of all positions | Weaker; its tolerances are documented |
| No stream flows during an upgrade, and no scenario starts from the third release | Weaker; documented for the first |
| A publisher may exit with an error if its last line names a restore, whether or not one occurred | Weaker, with a reason |
| An old disk's outage lasts while all its known nodes restart | Weaker, narrowly, with a reason and a test |
| The demo without a sentinel may miss 1% of its droppers. Its earlier assertion is an expected failure | Weaker, [with a reason](counting-jury.md) |
| `repair` compares the CRC-32 of the plain byte or block, also in compressed segments | As strict |
| A replaced key's future run is 30 s ahead instead of a year; publishers that start without the ledger confirm nothing | Follows the new protocol |

### Restored since

| Check | Now | Other options |
|---|---|---|
| `gaps` at a restart | Excused only if no node answered a recorded query for 1.5 s between the process's start and its first delivery | A list of the fault kinds that can stop a majority would excuse overlapping faults that do not, and miss a slow election |
| `gaps` after a restore | The line before the gap was written within 40 s of the ledger's running time after it | The gap's own time says nothing for a subscriber that resumes later |
| `sightings` | Each share against the evidence that is new for that relay and stream; carried and reported service against the records; each stop on its own | The sum since the launch let a relay that joined late be paid for any time |
| `ejections` | [Both confirmations are recounted](ledger-simulation.md#two-planted-bugs-that-the-seeds-missed); rules 4 are detected by a settlement | |
| `unobserved_time` | Under rules 4 a round must be late by over a slot, whatever else fails | |
| A publisher that blames a restore | Its run must have started in an outage, and a restore must have followed | |
| Scenarios | `third_upgrade` starts from befb9ec, and its relays get no excuse for missing sightings | |

Runs of the restored checks, by the model that wrote them, at a load of 40 to 180 unless stated. The second and third rows left out the ten epochs of single faults and the probe of watches:

| Code | Seeds | Faults | Deliveries | Result |
|---|---|---|---|---|
| The first restored checks | 5004, `third_upgrade` | not counted | not counted | No violation. 7 of 9 clean restarts were judged |
| a12cbff4 | 6005 `plain`, 6006 `growth` | 364 | 832,372 | [A clock step paid a stopped relay](bugs/fixed/clock-step-pays-a-stopped-relay.md); [a suspension outlasted its absence](bugs/fixed/suspension-outlasts-absence.md) |
| b3efb5e2 | Those, and 6004 `third_upgrade` | 590 | 1,286,805 | No check failed. The harness reported two publishers' exits for a restore, which it excused only before a restart. One log showed [expired reports](bugs/fixed/slow-clock-expires-reports.md) |
| 5391ac64 | 7002 to 7004, one upgrade from each release, at a load of up to 380 | 458 | 1,254,799 | One false report of `withholding`: a late round had joined two epochs, and the claim took the earlier one's pay. The check now counts that |

All 14 planted bugs are caught. "Acknowledgement before replication" had become invisible, because the response gate withholds the answer and a minority seals no round; its patch now removes the gate too.

`withholding` failed once in another run: a partition of 9 s cost 1.35 s, where it expects 1.5 s. All 12 subscribers had sent receipts, so that is no sampling error. By reading, a receipt's outage ends with the last unanswered
request, and an epoch's end within the first deadline leaves less unclaimed time to offset that. Three other partitions claimed 2.0 to 2.9 s. That code is the third release's. The check is unchanged, and can fail so again.

The judges in internal/sim/report and the files in scenarios had not changed. Until 6e90eaac, 245 tests were deleted or renamed, mostly with their mechanisms. Only their names were read.

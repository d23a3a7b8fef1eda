# Test of the fixes for clocks, closures, stale routes and wildcards

The tester, a model that wrote none of them, read 18a64ee8 to 3cf43ec8 and ran c0863519 as separate processes. The host had 32 cores and a load of 20 to 530, so no timing here is a measurement.

## Finds

| Find | Outcome |
|---|---|
| `--latest` on a stale route still returns a replaced value without a gap while a publisher stays at the former relays. 77964582 does so too | [Open](../bugs/former-relays-vouch-for-outdated-latest.md) |
| After a ledger outage, a gateway that loses its replay store reports its wildcard as a closed stream | [Fixed](../bugs/fixed/lost-replay-subscribes-to-wildcard-name.md) |
| A ledger stall of 2 s can fail the tests of wildcards | [Fixed](../bugs/fixed/ledger-stall-fails-wildcard-tests.md) |
| The probe of `withholding` can partition a relay that has no subscriber yet | The probe is changed; see [below](#history-checker) |

## What held

Each case ran once.

| Change | Case | Result |
|---|---|---|
| Clocks | A restart after 12 hours under rules 4, with this ledger and with that of 77964582 | All 1,400 messages arrived with their true time, in both |
| | The same downtime with a first seal delayed by 160 s, and 16 publishers in turn on streams of one and five relays | The 4 before the seal were provisional, as documented. All 16 messages arrived, dated within 5 s |
| Closure | Closed after 2 of 10 epochs of a partition | 19.3 s were paid after the partition |
| | The publisher exits before the closure, and starts again afterwards | It reports before it fails with "unknown stream", and 23.9 s were paid |
| | 6 of 11 relays die, three with positions, and the stream closes later | The dead got nothing for their stop, and the others were paid in each epoch |
| `--latest` | The whole ledger is down; Go, gateway and Chromium | No gap on a stream with a publisher; the value and a possible gap on one without. The cursor file then resumed with the next message |
| | The cut-off publisher exits before its successor starts | A gap in 8 of 8 answers |
| Stale listing | Command, NATS, server-sent events and Chromium; a gateway's restart in the outage | One error for each outage or start. Messages went on, and later streams were found |
| Closed names | Streams that closed with a message, with only an earlier one, and with none; resumed by wildcard, by name and with `--latest` | A possible gap for each successor, once |
| | 77964582 reads the new file, and the reverse | Both resume without a repeat. 77964582 drops `closed` when it saves |

Two costs against 77964582: `subscribe --latest` on a stream without a publisher exits with 1 while the ledger is down, and a gateway whose wildcard matches no stream is unready for under a second when an outage begins.

## Tests

Each planted bug was built with an overlay.

| Test | Planted bug | Verdict |
|---|---|---|
| `TestSealsThatCatchUpMoveNoClock` | Caught | Sound; virtual time |
| `TestOldLedgerTimeDoesNotLimitTheRelaysTime` | Caught | Sound. It can skip on a slow host, and did in none of 6 runs. It misses the removal of `IsCatchingUp` from the publisher's limit |
| `TestStreamThatClosesInALongPartitionPaysForIt` | Caught | Sound |
| `TestRelaysThatStopAfterTheClosureEndTheirOutage` | Missed: every ended tenure counts | It checks the outcome, but not the comparison with the last sighting |
| `latest_of_a_stale_route_*` | Never a gap, and always one: both caught | Sound |
| `TestCursorFileKeepsAClosedName`, `TestWildcardReportsThatEveryListingIsStale` | Both caught | Sound; they also passed with the process stopped for 2.2 s after every 3 s |
| `TestFormerCounterSubmits…` (16bd6ff0) | The earlier delay, a delay of `2 T`, and a delayed present counter: all caught | Stricter in the order of the two counters. The former counter's exact time is now a range; virtual time |
| `TestStreamThatIsCreatedAfterARestoreHasAHigherID…` (9b4e2c42) | No fixed skip, no skip by time, and an unsaved ID: all caught | A fair replacement, and rules 4 are its control. It checks IDs, not that relays refuse the lost stream |
| `waitForRun` (01ea1cb2) | | It only adds a wait for a condition. Both tests passed 5 of 5 runs |
| `waitForRegisteredRun` | | The same condition, now at the first relay. The issuer's test passed 3 of 3 runs |
| `TestServiceOfARelayOutlastsItsPosition` | | The assertion is unchanged; 5 of 5 |
| `TestBacklogOfOneStreamIsBounded…` | No limit on a turn: caught in 3 of 8 runs, and in 0 of 8 before the change | Stricter, with the same bound |

`readEvents`, `takeEvents`, `TestCurrentListingIsNoError` and the probe are the tester's own changes, which nobody else has reviewed.

## History checker

A full run has six networks at once. These ran one at a time with their share of its faults, `--networks 1 --faults 80`. Seeds 271004 to 271006 were not run, for lack of time, so neither was the check that every kind of fault occurs.

| Seed | Scenario | Load | Faults (ledger) | Transactions | Deliveries | Violations |
|---|---|---|---|---|---|---|
| 271001 | Upgrade from 77964582 | 80 to 532 | 262 (81) | 51,741 | 797,301 | **1**, `withholding` |
| 271002 | Plain | 20 to 146 | 238 (81) | 77,271 | 920,229 | 0 |
| 271003, with this report's fixes and the changed probe | Growth | 111 to 285 | 238 (82) | 65,452 | 835,051 | 0 |

**The violation** is a fault of the probe, not of the product or the load. A partition of relay 10 for 9 s cost no pay, for a bound of 1.5 s. The ledger had moved the stream's first position from relay 12 to relay 10 under 0.5 s before the partition.
No subscriber had received a message from relay 10 yet, and [an assignment excuses an outage](../../docs/withholding.md#claims). Relay 12 was active, and had no penalty. The second partition, of a relay with 13 subscribers, met its bound.
The probe now takes only a relay that has held its position for an epoch. The check and its bound are unchanged, and the seed was not run again. A move during the partition could still fail it.

## Leads

- A cursor file stores closed names without their order. With 16,384 of them, a resumed watchlist may evict a recent one first.
- One lying relay of a stale route can suppress the gap of `--latest`, by declaring no stall.
- The delay of refunds after most of the stake has died, up to `288 T`, was not run to its end.

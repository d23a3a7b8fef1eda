# An independent fault check of watchlists, last values and two members

After 3b4ef4eb the clients got watchlists, cursor files and last values. Routes moved into the stream, every ledger answer came to need two members, and
the rules for confirming downtime changed. A model that wrote none of this recorded what clients sent and got back on real processes. The machine had 32 cores
and a load of 9 to 500 from other work, so no figure here measures speed.

## Promises

| Promise | Result |
|---|---|
| With a cursor file, a clean exit repeats no message, and neither it nor a crash skips one | **Violated** and fixed (find 1); one exception is now documented (find 7) |
| A watchlist delivers each stream once and in order, or reports a gap, also when a name is closed and created again | Held, apart from find 1 |
| `--latest` gives each retained subject's last value, and then the live messages without a gap or duplicate | Held under load. **Violated** without a publisher, and mostly fixed (find 6) |
| A gateway's GET resumes without a loss or repeat, and its replay stream stores each message once, across crashes | Held |
| A subscription follows its relays while every issuer is down | Held, unless every position is vacant at once, which is documented. That case **crashed** it, and is fixed (find 9) |
| A stream belongs to the publisher that started last; a provisional run fails only for a restore during its outage | **Violated** twice: find 4 is fixed, and find 10 is open |
| P2, P8: one outage of any shape in three epochs, and a restart, cost an honest relay at most that time's pay | Held |
| P3: a dropper is ejected within three epochs | One **regression**, fixed (find 8). Otherwise not checked |
| P6: one history, and money is conserved | Held |
| The ledger answers while a minority is down | Held, but **slowly** beside a silent member (find 5, since fixed) |

## Runs

[test/robustness](../test/robustness), one network each:

| Commit | Seed | Scenario | Faults | Deliveries | Result |
|---|---|---|---|---|---|
| b3efb5e2 | 51001 | `third_upgrade`, from befb9ec | 145 | 392,188 | Find 3 |
| b3efb5e2 | 51002 | `plain` | 142 | 502,582 | Find 4 |
| 5391ac64 | 51003 | `growth` | 162 | 593,934 | No violation |
| a11ffa23 | 51004 | `upgrade` | 135 | 337,774 | No violation |
| 0d0518f4 | 51002 | `plain` | 171 | 762,829 | No violation; a seed does not fix the timing, so this is weak evidence for find 4's fix |
| a68e11b6 | 51005 | `second_upgrade` | 132 | 313,129 | No violation |
| 0516e253 | 51006 | `third_upgrade` | 137 | 348,949 | Find 10 |

The other runs used scripts outside the repository, which drop packets with nftables.

**Clients under load.** Six streams of 0.2 to 300 messages a second had retained subjects, and three of the names were recreated. The readers were watchlists with a cursor file
(plain, `--since`, `--latest`, and named with a live backup), one that never stopped, short `--latest` runs, Go subscriptions with `GetCursor`, two GETs, and a gateway's replay stream.
Readers and the gateway were killed or terminated. Relays were killed, emptied, paused, cut off one way or both, and put into maintenance. Issuers were killed together or cut off
from the ledger, and ledger members were killed, emptied, paused or cut off. The last three runs added crashes of publishers and drew outages of the whole ledger.

| Commit | Confirmed | Deliveries | Readers killed | Starts at last values | Result |
|---|---|---|---|---|---|
| b3efb5e2 | 42,570 | 382,525 | 28 | 173 | No violation. The script resumed the wildcard GET wrongly, so that reader was not judged |
| 5391ac64 | 66,593 | 656,522 | 43 | 306 | No violation |
| a68e11b6 | 51,951 | 505,221 | 40 | 216 | No violation |
| 0516e253 | 43,791 | 435,636 | 29 | 198 | No violation |

The checker caught a planted loss, duplicate, reordering and missing last value. It accepts any reported gap, so it cannot find a needless one.

**Honest relays.** Each outage lasted 0.97 epochs, every 3.03, and most were followed by a restart. It was solid or flapping: dropped or reset connections, one direction only, or only the
publisher and peers. A sentinel ran, half of the subscribers were billed, and the offered load was about 15,000 deliveries a second.

| Commit | Relays | Epoch | Outages | Verdicts | Pay lost |
|---|---|---|---|---|---|
| 05bcd4b2 | 21 | 30 s | 9 | 4 unpaid | Less than each outage |
| 5391ac64 | 8 | 20 s | 8 | 2 acquitted | 53 s, for 112 s of downtime |
| 0516e253 | 21 | 30 s | 6 | 1 acquitted | 52 s, for 125 s of downtime |

Nobody was ejected or slashed. Only seven cases opened, so this says little about the probability.

**A minority of the ledger.** Members were killed, paused, made to drop packets, or isolated from their peers: each of three on 19474a9c, and two of five on a11ffa23. None of 13 or 14 concurrent
commands failed, nor on a ledger of one member. At a load of 450, the run of three listed 24 s as unobserved, and paid that later. Six separate partitions listed 2 s in all, and the run of five none. The cause of the 24 s was not found.

## Finds

1. **A cursor file lost messages silently** if a stream had no message yet, and was then published to and closed or recreated while the subscriber was down. Its cursor was 1, or absent
   under `--since`. 7 of 18 cases lost a message and exited with 0. After 4684e836 none did.
2. **A recreated name always begins with a possible gap.** The first guess, that this is needless, was wrong: in one run a whole stream of that name opened and closed while the issuers were down,
   and only that gap reported its 900 messages. The guide now states it.
3. **A partition of 9 s cost 1.35 s of pay,** where `withholding` expects 1.5 s. That favours the relay. [The earlier check](fault-check-rules-4.md) has the cause.
   The check was wrong. In the subscriber's model, such a partition claims 4 to 5.7 s within an epoch, and 1.7 s if the epoch ends 5 to 7.5 s after its start: each epoch's claim ends with the last
   unanswered dial, as P8 requires. The probes started at a random phase. They now start at two fixed ones, with the same bound, and a test of the model covers the other phases.
4. **[The old publisher won after a restore](bugs/fixed/old-publisher-wins-after-restore.md).** Fixed by 5391ac64.
5. **[A silent member delayed each query](bugs/fixed/silent-member-delays-each-query.md).** Since fixed.
6. **Last values vanished silently** when the relays restarted or moved one by one while no publisher ran: all 50, with no gap or warning. After fa1eae45 all 50 stay in both cases.
   [A restart of all at once](bugs/fixed/lost-last-values-are-no-gap.md) was fixed later.
7. **An exit among the last values repeats them all,** so `--latest --count 2` with a cursor file never advances. The guide now states it.
8. **A false restart stopped a jury's proof of skips.** A dropper of 30% of 4,000 messages a second escaped in 0 of 32 virtual runs before 0b931771, in 3 after it, and in 20 after 19474a9c, which paused
   every seat for an announced restart. Its test had one seed, and was made an expected failure when that failed. 0516e253 pauses only counting seats; that change alone gave 1 of 32.
9. **A subscriber panicked** when a departed relay delivered a batch while the route was empty, as when all relays enter maintenance together. 41 of 48 processes died, all of which had been paused or cut off.
   befb9ec has the same index into the route, and was not tried. After 16284f06 none of 24 died. They then wait for an issuer, as documented; on an earlier commit those that survived caught up within a second of its return.
10. **[A provisional run blames an earlier restore](bugs/fixed/provisional-start-blames-earlier-restore.md).** Since fixed.

## Changed tests

These were judged by reading.

| Change | Judgement |
|---|---|
| The fast stream's third case: one required seed became an expected failure, and then at most 3 misses in 32 | The first hid find 8. The second is stricter than one seed, but 0 of 32 missed before 0b931771 |
| Declared gaps in epochs of 40 s: one required seed became an expected failure | Weaker; it now also allows at most 13 misses in 32 |
| The demo without a sentinel searches 1,000 seeds for its expected failure | Weaker for that one cause; its test of 99% is unchanged |
| `withholding` counts a later deduction from a joined epoch | Slightly wider, with a planted case |
| Spacing follows three quarters of the relays; a first loss is a certain gap; the trials' jurors reuse keys | Follow the product, and are as strict |
| A publisher waits before it numbers above a silent standby | Follows the product. The test allows 20 s for a wait of 5 s |
| A sentinel may file more than two records of declared loss | Follows the rule. They must still eject within three epochs; their number, and so their cost, is no longer bounded |
| The stream simulation requires a successor | New. Its exemption covers only unregistered runs below an earlier generation, which is an open bug |
| `overload.toml` has higher loads and a recovery | It lost the factors 2 and 3, and the script that judged goodput was deleted with its bug. No test now compares the phases |

## Not run

The browser and Node clients; publishing through a gateway, core NATS and MQTT; last values over an hour old; eviction from a relay's history; revocation and token expiry during a resume;
quotas, join backoff and overload batching, beyond what these loads caused; lying members or relays; old disks and upgrades beside the new client features; epochs over 30 s; and more than one machine.

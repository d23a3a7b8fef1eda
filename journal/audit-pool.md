# One prepaid pool for the audit

It replaces [separate buckets](audit-budget.md) for the panels and for each sentinel. [The audit](../docs/audit.md#budget) has its rules. `T` is the epoch. Figures are virtual-time trials with
tuning seeds unless stated, and the search and the juries [changed afterwards](time-to-ejection.md). Compare only within a table.

## Problem

Seven bugs had one cause: the audit spent predicted traffic at estimated prices. Buckets refilled from reports however old, forgave debts, and could not see a standby. Partitions reached 1.2% and
bursts 5%. Yet ordinary runs could use only 0.6% to 0.7%, because each bucket refilled at half of its share, and sentinels and panels could not borrow from each other in time.

## The account

| rule | sustains | at once | after a total fall in load |
|---|---|---|---|
| Rules 2 and 3: a bucket of 1.5 epochs that forgets | 95% | 1.5 epochs | 1.5 epochs, and the lag of the reports |
| The last epoch's messages stay within its share (reasoned) | 100% | 1, less the steady spending | 1 |
| A sliding window of three epochs (rules 1) | 100% | 3, and then nothing | 3 |
| **A bucket of one epoch that refills in one, within that window** | 97% | 1, and all 3 within two epochs | 1 |

P4 allows one funding epoch after a fall, so no rule can give out the whole 1% of three epochs at once. The deficit is kept in messages: when the load falls, the capacity falls and the deficit stays,
and that replaces the cap for each relay and the extrapolation of slopes.

Its costs:

- A spender above the refill sees a nearly full bucket until the window is used up, and then gets only what expires. On real processes, on a machine with a load of 350 on 32 cores,
  a sentinel spent three epochs' share within about two, had a tenth of its rate for the next, and missed three of six droppers. That was `load-change-small` at six times its speed; in virtual time it misses 0 of 25.
  A balance of at most half of the window's would slow such a sentinel sooner, and was not tried.
- What was spent in the epoch after a deep fall stays in the window for an epoch longer than the deliveries that paid for it.
- A load that comes as one spike can be counted twice by the bucket, because a report covers a whole epoch.

## The pool

| option | result |
|---|---|
| Local buckets, with funds and overflow in both directions (reasoned) | No new transaction, but a standby still doubles the budget, and a crashed sentinel's share is lost |
| The sentinel reports what it has spent | Built first. A review showed that each crash loses a report, so it now pays a sixteenth in advance |
| A panel is charged its seats' median claim | The accused could make ten seats spend everything for nothing. Claims are now summed |
| The sentinel may take all that the panels leave (reasoned) | It spends in small steps and juries in large ones, so it would starve them. Hence the two halves |

The first working pool, with the old search and juries; a tenth of full scale, 72 droppers in each of the first four rows:

| | separate buckets | pool |
|---|---|---|
| `headline`: p50, p99 | 144 s, 341 s | 134 s, 193 s |
| `liars` | 156 s, 402 s | 149 s, 217 s |
| `generated-1`, `-2`, `-3`: p99 | 423 s, 455 s, 435 s | 245 s, 371 s, 434 s |
| `no-sentinel` | 407 s, 1,774 s | 459 s, one missed |
| `mixed-300`; `path-faults-300-at-12`, of 180 | 154; 26 | 152; 28 |
| `pilot`, 300 runs: missed, p50, p99 | 2, 356 s, 1,005 s | 0, 330 s, 1,490 s |

The repairs that followed, in order:

| change | without | with |
|---|---|---|
| Without a sentinel, panels may reserve half an epoch's refills in advance | `no-sentinel` p50 459 s | 403 s |
| A peer may overdraw only within its own window | 40 relays, one silent, no sentinel: 1.32% | 0.90% |
| Credit is averaged over the time in which it was confirmed, less absent relays and an overhead | `honest-partitions` 1.21%, `ledger-faults` 1.27% | 1.00%, 0.97% |
| No samples of a relay that is absent in a shared outage | Droppers after a partition: 9 of 160 missed | 1 |
| A peer forwards a report while its balance is positive | `small-network`: 184 of 355 missed | 69 of 314, against 117 of 358 before the pool |

- **Wrong guess:** that a larger pool is free. Flags and slashes were priced against the panels' capacity, so the storm took twice as much, from the sentinel. They are now priced against half of the pool.
- **Wrong guess:** that receipts cause the excess among billed liars. A quarter of the receipt rights changed nothing, and let a relay that serves only auditors keep 60% of its pay in place of 0%.
  The cause is [idle tickets](bugs/idle-tickets-raise-audit-budget.md).
- **Reversed:** [receipts](receipt-rights.md) are now charged. With 15% of the accounts' weight, liars can take a quarter of the pool that way, and the sentinel keeps the rest.
- Credit that dropped to 0 with each expired report would have emptied the pool after every ledger outage, and again one and two epochs later.
- Without a sentinel, `demo-without-sentinel` missed 4 of 600 droppers, against 2 of 134 before.

## Where the messages go

One run of `headline` at a tenth of full scale, with the first pool and the old search. Cells are means for one sample; each subscription costs 2.

| samples | messages | cost | observed | controls | redials | pings |
|---|---|---|---|---|---|---|
| Six droppers, rapid | 71,000 | 6.7 | 3.9 | 0.3 | 0.3 | |
| Honest relays, fresh | 69,000 | 6.5 | 3.9 | 0.4 | 0.1 | |
| Honest relays, brief | 38,000 | 3.6 | 0.8 | 0.5 | 0.2 | |
| Honest relays, aged | 10,000 | 21 | 5.9 | 0.1 | 0.2 | 7.7 |
| Relays that lose 0.9% | 59,000 | | | | | |
| Screenings of false flags | 30,000 | 6.4 | 3.8 | 0.4 | | |

A sample is within a fifth of its floor. A conviction costs so much because speed needs 1,800 samples, where a slow proof needs about 60. Over half of all messages go to honest relays.

| change | result |
|---|---|
| Open samples end once their result is not needed (kept) | A rapid conviction 71,000 to 60,000; a jury without a sentinel 8% less |
| A brief sample ends at its first heartbeat, without a control (reasoned) | Saves 10% to 35%, but halves the misses of a relay that goes silent only at a batch |
| It waits for the next heartbeat instead (reasoned) | Counts a lost message up to 1.65 times, which breaks P2's bound |
| The opening span is four handshakes, not ten (kept) | [Slow handshakes](bugs/slow-handshakes-hide-periodic-silence.md): 25 to 23 of 36 missed, which is within the noise |

## What is still an estimate

The batches in flight at a close. Samples are charged 1% to 2% less than they cost on steady streams, and 6% less on `generated-3`. An estimate from the last round trip gained nothing, because
the bursts are shorter. Reading to the end of a half-closed connection would be exact, but subscribers never close that way, and neither WebSocket nor an `audit_proxy` offers it.

## Real processes

A shared 32-core machine, at load averages of 70 to 460. Cells are the worst three epochs, by the plain division.

| scenario | first pool | with backlogs charged, and the new search |
|---|---|---|
| `ledger-faults` | 0.71% | 0.73% |
| `honest-partitions` | 1.02%, and under 1% with the funding epoch | 0.65% |
| `reference` | | 0.93% and 0.999% |

Only `ledger-faults` exited with 0. The others [missed messages](bugs/overload-misses-messages.md), and `reference` ejected none of its three droppers in time in either run. In virtual time it ejects 24 of 24,
as before the pool. It was not run on a quiet machine.

## The judges

Both now divide a window's audit messages by its deliveries, or by those of the window one epoch earlier if they are more. That is P4's funding epoch, in its strictest reading. With the plain
division, `pilot-load-change` rose from 0.91% to 4.3%, because the surge now pays for faster convictions.

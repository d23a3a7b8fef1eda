# The history checker judged pay only over whole epochs and whole runs

Status: fixed

**Found by.** A review of the checks' history.

| check | was | is | planted violation |
|---|---|---|---|
| `deductions` | A half-open link was priced at all of a relay's positions | A publisher's link counts for its stream only | A deduction for a link of another stream |
| `unobserved_time` | Took brief unobserved time from the settlements | Requires a late round in the export and, within the grace, a fault | Unobserved time without a late round, or without a fault |
| `served_time` | Only outages of a whole epoch | No share includes unpaid time, and `stopped_time` judges each stop beyond the grace | A share with unpaid time; a paid stop of 9 s |
| `unpaid_time` | Only the sum over a run | `epoch_unpaid_time` judges each outage and every other epoch | Unpaid time in an epoch without an outage |
| `withholding` | One partition with no other fault | Also one whose receipts must outlast a kill of the issuer | A partition that costs nothing |

`ejections` followed [long-pause-ejects](long-pause-ejects.md): the relay that stays down must end suspended and without streams, not ejected.

**Test.** `TestEachCheckFindsItsViolations` in test/robustness/history has the planted violations.

**Result.** The first run, of 4 networks on an overloaded machine, had 8 violations of `stopped_time`, 8 of `epoch_unpaid_time` and one of
`deductions`. It found [outage-across-epoch-end-is-paid](outage-across-epoch-end-is-paid.md) and
[assignment-after-ledger-outage-is-unpaid](assignment-after-ledger-outage-is-unpaid.md), and showed
[late-round-pays-dead-relay](late-round-pays-dead-relay.md) again. A second run had 12 of `stopped_time`, 3 of `epoch_unpaid_time` and none of `withholding`. The
violations were assigned to those bugs by their times. The others were traced later:

| violation | cause |
|---|---|
| Two running relays were unpaid while a ledger node had a clone | [relay-unpaid-while-node-is-cloned](relay-unpaid-while-node-is-cloned.md) |
| A relay was suspended 6.5 s after its return | [returned-relay-is-suspended](returned-relay-is-suspended.md) |
| Two relays were unpaid for 1.4 s and 0.13 s more than their downtime | [lost-keepalives-lengthen-unpaid-time](lost-keepalives-lengthen-unpaid-time.md) |
| `served_time` reported 0.15 s of pay at a restart | The check was wrong. The relay ran and had sent a keepalive, but the checker had not yet seen it ready. The stop now ends when the process starts |
| Two running relays had deductions in epoch 25 | The check was wrong. Both were down in epoch 28, which counted as one with epoch 25, and a deduction takes the oldest pay first. Its `down_ms` now counts once, for the joined epochs |

Two remain untraced:

- One receipt claimed an outage of 4.7 s in an epoch that had 3.4 s of a partition, and cost 23 units too many. The partition lasted 17 s, and
  the claim for the previous epoch was 6.2 s of 10 s, so the sum was below the downtime. No link was made half-open during it. The record does not hold the receipt.
- A ledger leader was ended by SIGKILL while no fault was injected, and logged nothing. The checker marks its own kills and signals no exited process, its children's
  parent thread is permanent, and the kernel's log shows no lack of memory. Other programs shared the machine.

**Limit.** `withholding` does not judge the other partitions. Their relays have a few billed subscribers, whose receipts are a random
sample, so no lower bound holds for each.

**Independent check.** Four planted violations passed, and now fail:

| check | planted violation | now |
|---|---|---|
| `stopped_time` | The relay that stays down is paid beyond the grace; only whole epochs were judged | Its pay ends within the grace |
| `ejections` | An ejection for one long stop, which is [long-pause-ejects](long-pause-ejects.md) itself | Only a stop's first epoch counts |
| `ejections` | An ejection for a partition of 1.2 epochs | 1.25 epochs are excused |
| `ejections` | A suspension by 10 seats; the ejection that it replaced had needed a majority | It needs 11 seats |

With the last, the expected suspension is as strict as the ejection was. No real run now recounts an ejection's votes, because none occurs.
The short run logged every violation of `stopped_time` and `epoch_unpaid_time`, whatever its cause; it now fails on them. `served_time` still allows
each relay the reported and carried service of all of a stream's positions. Four short runs and one `live_upgrade` network had no violation.

Carried service no longer needs an earlier ledger outage, because any settlement may leave a silence undecided. `unobserved_time` bounds it by the
stream's uncharged time, which includes time that was already called unpaid. A planted charge that carries such time therefore passes.

**Second independent check**, of three later changes:

| change | result |
|---|---|
| `stopped_time` counts no unobserved time toward the grace | Correct: `hasGracePassed` has the same rule. A planted stop whose observed time is 1 ms over the limit fails |
| Carried service needs no earlier outage | Needed, because each settlement carries undecided time. Reading the check confirms the limit above, which remains: the export does not say which position an unpaid period concerns |
| `carried_unpaid_ms` counts as unpaid | Too lenient: an epoch could pay time in full that the next one called unpaid. `served_time` now fails on that |

The short run logs a violation as an expected failure only if it vanishes once each stop is changed by the most that an open bug explains (`FindOpenBug`).

**Third independent check**, of commits 0046558 and bec8da2, with planted violations. The checker was not changed.

| change | result |
|---|---|
| A verdict counts once for joined epochs | As strict. Joined epochs that each lose the pay for the same downtime fail `deductions` |
| `epoch_unpaid_time` sums joined epochs that have a verdict | Weaker by epoch: 3 s unpaid in a joined epoch without an outage fails alone, and passes beside a verdict of 1 ms. The sum stays within the downtime, as promised |
| `served_time` subtracts the next epoch's `carried_unpaid_ms` | Stricter; 1 ms fails |
| A stop ends when the process starts | Right for a relay that sends keepalives and serves. Nothing bounds the time until it is ready: pay for a whole epoch in that time passes, and failed before |
| `FindOpenBug` for [return-in-late-round-is-backdated](return-in-late-round-is-backdated.md) | `served_time` excuses a dead relay's pay for a whole epoch of 10 s where the bug explains 2 s, but `stopped_time` still fails on it |
| `FindOpenBug` for [lost-keepalives-lengthen-unpaid-time](lost-keepalives-lengthen-unpaid-time.md) | Too lenient; see below |
| An exited process owns no socket | Stricter: the proxy closes a connection without an owner, so none passes a partition |
| A clone has its original's arguments | No check changes. The only such argument is `--members` |

`backdateStop` excuses a whole grace for each stop that any ledger fault overlaps or precedes by less than a grace, whatever the fault's kind, node or age. The short run
would only log each of these planted violations:

- 6 s of excess during a pause of a node that began 61 s before the stop, although a relay leaves a silent node within seconds. 6.001 s fails.
- The same after a pause that ended 5.9 s before the stop.
- 7 s unpaid in an epoch that ended 7 s before a stop of 1 s, because the earlier start is widened by another grace.

Unpaid time of a relay that never stopped still fails, and `make robustness` fails on all of them.

`backdateStop` now ignores the list of faults. It needs a late round in the export, and no keepalive of the relay between that round and the stop, and excuses only the time in
between. It no longer moves the stop, so no further epoch is reached. `TestLostKeepalivesExplainOnlyUnpaidTimeBetweenALateRoundAndAStop` has the three planted cases, and
each limit to the millisecond. `backdateReturn` needs a report of the relay in the late round, and excuses only what its date explains.

`TestStateAgainstModel` failed now and then, because its model lacked carried service: a relay that was silent across an epoch's end was paid in the next epoch, above that epoch's
assigned time. The model now allows `carried_service_ms`, up to what the same relay was assigned and not paid on that stream before. In histories without absences it computes
the time that a late round carries, and still requires equality. Only a charge with carried time gets a third unit for rounding.

**Fourth independent check**, of commits 1e12942 and 18ec48e. The same planted histories went through the checker before and after them.

| change | result |
|---|---|
| `hasGapAt` ignores a gap for a message that was skipped before it | Stricter: a message between two earlier deliveries is no longer covered |
| `compareUnpaidTime` adds `excusedUnpaidTime` | `Check` is unchanged: all 11 planted excesses are violations, down to 1 ms |
| `backdateReturn` needs the relay's report | Stricter: pay without a report, or before the report's date, now fails. An undated report excuses as much as before |
| `backdateStop` needs a late round and no later keepalive | Stricter in three planted cases, each of 1 ms |
| `backdateStop` ignores the faults | Weaker: it excused 2.25 s after a late round without any fault, and 6 s after a round of 0.75 s that ended 9 s before the stop. Both had failed |

The excuse now also has its former limit (`computeMaxLostTime`), so those two fail again, and `TestLostKeepalivesExplainOnlyUnpaidTimeBetweenALateRoundAndAStop` has both kinds.
Two limits remain, and neither is new. After a late round with a ledger fault, a grace of lost keepalives is excused, although the open bug normally explains one interval.
`backdateReturn` trusts the report's date, so it excuses a node that dates too early. Both concern only the short run.

Four networks with 30 faults each then showed [return-before-late-round-is-unpaid](return-before-late-round-is-unpaid.md), [late-round-lengthens-paid-stop](late-round-lengthens-paid-stop.md), and two violations that nothing excuses:

- A relay returned with an old disk while the three founders were wiped and cut off, and was unpaid for 5.3 s more than its downtime, until they were back. The check was wrong: neither that disk nor the
  relay's settings named another member. A run that forced it had 3.5 s too many, and none for a relay with its own disk. The downtime of such a relay now lasts until a founder answers
  (`TestDowntimeLastsUntilANodeThatTheRelayKnowsAnswers`).
- Receipts claimed an outage of 513 ms in an epoch with 257 ms of paid downtime, and cost 21 units too many. The excess is within the subscriber's backoff of 0.5 s, and its model
  shows the same in the last epoch of a long outage: [redial-delay-counts-as-outage](redial-delay-counts-as-outage.md). The claim of 4.7 s above has that shape too, but its excess also needs a slow dial.

**Fifth independent check**, of the excuses for those two bugs. `Check` reports all 11 planted violations, so `make robustness` is as strict as before. The short run is weaker:
it logs five of them, on which it used to fail.

| excuse | still fails | now only logged |
|---|---|---|
| `postponeReturn` | 1 ms beyond the late round; 1 ms without one, with one that begins 1.25 s after the return, or after the relay's report | 2 s in a round of 2 s; 7 s in a round of 13 s, although that round should be unobserved |
| `removeInterruptedStop` | A paid stop of 9 s without a late round, or of 10.001 s with a delay of 2 s | One of 10 s with that delay; one of 14 s with a delay of 6 s, even if the late round begins 7.75 s into the stop, when the relay should already be absent |

Neither excuse needs a ledger fault. `postponeReturn` now excuses no time in a round that is late by over a grace (`TestUnobservedRoundExplainsNoUnpaidTimeOfAReturn`).

In one run each, `TestStateAgainstModel` of commit 8298fdf failed with doubled pay for undecided time, and passed with halved pay. It bounds that pay from below only in histories without absences.
Those histories rarely had a late round across an epoch's end. With an action for that, the halving fails 19 of 20 runs. The action also showed two errors of the model
with a short deposit, both corrected: a slashed relay's share of carried time stays in the deposit, and carried time is not covered first within joined epochs. 90,000 histories then passed.

**Independent check of commit dafae9c.** Both of its changes to checks are more lenient than their promises.

- `unobserved_time`, with `T` = 10 s and a grace of 6 s, passes four planted charges that it used to report. One pays a relay 16 s of carried service for time in which it was stopped, and one does so nine epochs later.
  Two pay 6 s to another relay than the one that stayed down, which had no position on the stream. `sumMaxExcusedTime` depends on neither the stream, the paid relay, the time that it ran, nor the expiry after three epochs.
  Before that commit too, a stopped relay's time could be paid as carried service in the epoch of its return. No check requires a closed stream's refund.
- `TestReturningRelayIsPresentWhileItsWatchWaitsForASilentNode` fails without the probe, but passes if the probe takes 30 s instead of 0.5 s. The tests of internal/view also pass without the early end of
  `proveLag`'s query, and without the immediate keepalive after an update.

Both are now stricter.

- `attributeExcusedMs` is a second bound beside `sumMaxExcusedTime`; as a replacement it passed time that was charged twice. Carried service beyond the previous epoch's uncharged time must go to a relay that held a position on that stream at its stop and has returned,
  within three epochs, once, and for at most the time that it ran from one interval before the ledger's fault. `TestCarriedServiceAfterALongStopNeedsThatRelaysExcusedTime` has eight planted violations, of which seven passed before.
  The two older limits remain: the previous epoch's uncharged time includes stops, and the checker requires no refund.
- internal/view/first_keepalive_test.go measures a return's first keepalive in simulated time. It fails with a probe of 30 s, without the early end of the query, and without the keepalive after an update.

**Independent check of commit ee477d8.**

| Subject | Planted fault that passed | Now |
|---|---|---|
| `unobserved_time` | A grace of carried service for an old disk, although the ledger's fault began 5 s after the stop | The fault must begin before the missed keepalive |
| `unobserved_time` | Carried service in the next epoch, for time that was listed as unpaid, or as another relay's | `checkCarriedService` requires unexpired `undecided_ms` of the charge's relays |
| The view's tests, which caught 8 of 11 | A keepalive after an update that still lags; a query that such an update ends | The fake ledger sends such an update first |

The third fault that the view's tests pass is a lost wake-up between two adjacent statements, which delays a keepalive by at most an interval. `unobserved_time` still lets a ledger fault that ended up to a grace
before a stop explain carried service, because the record does not show when the last election ended. Undecided time that is paid twice before its expiry passes `checkCarriedService`, and is left to `unobserved_time`.

**Refunds.** No check required one, and the workload closed only empty deposits. It now closes a funded stream too. `refunds` lets each settlement keep only the pay for uncharged time of the last three epochs,
and then requires the status `closed`. `linearizability` requires the amount in the sponsor's balance. `TestClosedStreamMustBeRefunded` has ten planted violations, and `make robustness-mutations` a ledger that never refunds.

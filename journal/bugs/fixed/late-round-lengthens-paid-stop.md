# A late round lets a stop of up to two graces be paid

Status: fixed

**Found by.** The history checker's `stopped_time`, in one of four networks.

**Symptom.** A relay was paused for 8.6 s, with a grace of 6 s. All ledger nodes restarted meanwhile, which made one round last 3.7 s. The relay was paid in full.

**Cause.** A round that is late by less than the grace is observed, and so paid, but `hasGracePassed` counts it as one round. docs/ledger-rules.md states that rule. The checker
leaves only unobserved time out of the grace.

**Rejected options.** Counting the delay would take from a running relay the time in which it reconnects. Calling every late round unobserved would make all pay for it depend on the publishers' reports.

**Fixed for a relay that dates its stop.** Under rules 3 a relay [reports its downtime](lost-keepalives-lengthen-unpaid-time.md). One beyond the grace costs what it would without the late round. That covers the symptom.
On real processes, with `T` = 36 s, 60 relays were paused or killed for 9.5 s around a restart or pause of the ledger that lasted under 5 s. Before, 17 had no unpaid time. After, none.

**What remains.** The ledger has no date from a relay that was cut off instead of stopped, that lost its data directory, or that lies. The log is then that of a running relay whose keepalives the
interruption lost, which must be paid. Such a relay is paid for an interruption that begins before its keepalive is missed, and for an interval and a round after it. It is paid from the start of one that
ends within two intervals before its return. Both are more than before the fix, when the same log left a running relay unpaid.

A settlement that precedes the return has no date either, and pays a late round at a stop's start, up to an interval before the end of the grace. The history checker's `served_time` has
seen that: a relay that was killed 0.6 s before all ledger nodes was paid for 3.75 s after its death.

The opposite error remains too. A relay that serves only during a late round between two partitions is unpaid for it.

**Failed attempt.** Leaving that time undecided at the settlement, by removing the first line of `carryUndecidedTime`. `TestKeepaliveThatAnElectionLostCostsNoPayBeforeAnOutage` failed: a relay that
ran through the interruption has the same log, and would lose that pay if it then stayed down for three epochs.

**Second attempt.** Paying that time only when it expires, so that a return within three epochs dates it. `stopped_time` then passed in one run of the seed below, but so did a run without the change.
The same test failed, because the honest relay's pay comes three epochs late. A dead relay was still paid, now too late for claims to reach, and `unobserved_time` reported two charges.

**Not built.** Only publishers can tell a relay that is cut off from one whose ledger is paused; the relay sees timeouts in both cases. They would have to report failures in observed time, and one that
is itself cut off would then take an honest relay's pay.

**Fixed under rules 4,** in which [rounds do not enter pay](../../paid-time.md). Members date each keepalive by its slot, so a stop costs the same with and without a late round, whether the relay was
stopped or cut off, and wherever the epoch ends. `TestLateRoundLengthensNoPaidStop` asserts the exact amount for both former expected failures. The history checker no longer excuses these cases.
The bound is now four slots for any stop, where rules 3 paid three and a round without a late round, and two graces with one.

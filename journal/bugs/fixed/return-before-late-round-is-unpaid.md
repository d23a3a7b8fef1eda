# A relay that returns as the ledger loses its majority can be unpaid for that round

Status: fixed

**Found by.** The history checker's `unpaid_time`, in one of two networks.

**Promise.** A relay's unpaid time never exceeds its real downtime.

**Symptom.** A relay was down for 8.8 s, and unpaid for 11.0 s. The ledger lost its majority 0.1 s after the return, for 5 s, and an epoch ended in that time.

**Cause.** A round that is late by less than the grace is observed, so an absent relay is unpaid in it. The relay's reports reached the log just after the late seal. Their
[dates](delayed-report-pays-stopped-relay.md) restored the pay of the current epoch, but not of the one that this seal settled. The excess is
at most about a grace. Before reports had dates, every such return was unpaid until an interval before the late seal. The checker permits that for a return within the interruption.

**First fix.** Under rules 3 a settlement leaves an absent relay's time in a late round undecided, and the date of its return decides it. That covers the case above.

**What that left.** If the nodes restart, or refuse the keepalives for lack of a majority, no report dates the return, and it counts from the first keepalive after the round. Paying from the
round's start would pay every relay that returns just after an interruption, as [return-in-late-round-is-backdated](return-in-late-round-is-backdated.md) does; that was not built.

**Second fix.** The relay [reports when it returned](lost-keepalives-lengthen-unpaid-time.md). For two intervals of rounds after an interruption, that date counts back to the interruption's
start. Until then no settlement, assignment or outage decides an absent relay's time from that start on.

**Cost.** That part of an absence appears one settlement later, as `carried_unpaid_ms`, and a closed stream keeps its deposit until then.

**Test.** `TestReturnJustBeforeALateRoundIsPaidFromItsReport` and `TestLateRoundAcrossAnEpochEndPaysNoAbsentRelay` in internal/ledger/state cover the first fix, and
`TestReturnJustBeforeALateRoundIsPaidIfItsReportIsLost` and `TestInterruptionChangesNoPayForAStop` the second. `TestShortRunKeepsEveryPromise` no longer excuses this bug.

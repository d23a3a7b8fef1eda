# A receipt counts the time until the subscriber's next dial as the relay's outage

Status: open

**Found by.** The history checker, as two violations of `deductions`; see [lenient-pay-checks](lenient-pay-checks.md).

**Promise.** An outage costs an honest relay at most its pay for that time.

**Symptom.** Receipts claimed 513 ms in an epoch with 257 ms of downtime. In the subscriber's model, with a deadline of 0.5 s, an outage of 23.4 s was claimed
as 25.1 s if the relay refused connections, and as 32.4 s if it lost the dials.

**Cause.** A batch is lost until the primary delivers again, which is after the subscriber's backoff of up to `T/20` or 5 s, and after the timeout of a dial that was lost.
An outage's first deadline is free, which usually hides that in the sum, but not in the last of several epochs.

**Fixed for the backoff.** When the primary is current again, the Go and browser subscribers remove the last backoff from the outage.
A relay that was really down meanwhile gains that time, for at most two outages of an epoch.

**What remains.** The wait of a dial that began before the relay's return still counts, and so do the last dial's round trips and a backoff in which the epoch ends. The model never retransmits
a dial; TCP does, so about half of that wait can be wrong. The allowed 1% covers 6 s at the default epoch.

**Failed attempt.** The first fix also excused one response timeout, for those round trips. A slow dial raises that timeout, so a partition of 9 s was claimed as 1.15 s in place
of 3.3 s, and the history checker's `withholding` failed. `TestSlowDialExcusesNoOutage` keeps the case.

**Rejected option.** Counting only up to the start of the last failed dial. A relay that lets dials hang would gain their timeout of 5 s or more for each outage,
and a partition of 9 s would cost almost nothing.

**Tests.** `TestLastRedialDelayIsNoOutageOfThePrimary` in internal/subscribercore passes. `TestUnansweredDialIsNoOutageOfAPrimaryThatHasReturned` is an expected failure.

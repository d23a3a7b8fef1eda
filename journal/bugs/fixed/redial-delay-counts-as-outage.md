# A receipt counts the time until the subscriber's next dial as the relay's outage

Status: fixed

**Found by.** The history checker, as two violations of `deductions`; see [lenient-pay-checks](lenient-pay-checks.md).

**Promise.** An outage costs an honest relay at most its pay for that time.

**Symptom.** Receipts claimed 513 ms in an epoch with 257 ms of downtime. In the subscriber's model, with a deadline of 0.5 s, an outage of 23.4 s was claimed
as 25.1 s if the relay refused connections, and as 32.4 s if it lost the dials.

**Cause.** A batch is lost until the primary delivers again, which is after the subscriber's backoff of up to `T/20` or 5 s, and after the timeout of a dial that was lost.
An outage's first deadline is free, which usually hides that in the sum, but not in the last of several epochs.

**Fixed for the backoff.** When the primary is current again, the Go and browser subscribers remove the last backoff from the outage.
A relay that was really down meanwhile gains that time, for at most two outages of an epoch.

**Fixed for the other waits.** The relay may have returned just after the last request that it did not answer: a ping, a dial that timed out, or the last lost attempt of the dial that succeeded.
Both subscribers now excuse the time since then, less the deadline, which is free already. So does a claim whose epoch ends in such a wait. The Go subscriber's dial makes an attempt
every second, and a browser's doubles its intervals.

**Cost.** A relay that lets dials hang, and answers the next at once, gains their timeout less the deadline: with the default deadline under 1 s after a short outage, and up to 11 s after a long one.
That applies to at most two outages of an epoch, and to its end. A custom `Dial` must make an attempt every second too.

**Failed attempt.** The first fix also excused one response timeout, for those round trips. A slow dial raises that timeout, so a partition of 9 s was claimed as 1.15 s in place
of 3.3 s, and the history checker's `withholding` failed. `TestSlowDialExcusesNoOutage` keeps the case.

**Rejected option.** Excusing the whole last dial in addition to the free deadline. A partition of 9 s would cost almost nothing.

**Tests.** `TestLastRedialDelayIsNoOutageOfThePrimary` and `TestUnansweredDialIsNoOutageOfAPrimaryThatHasReturned` in internal/subscribercore, and web/subscriber/test/loss.test.ts.

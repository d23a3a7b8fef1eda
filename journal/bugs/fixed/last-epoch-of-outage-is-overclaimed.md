# Receipts claim more than the downtime in an outage's last epoch

Status: fixed

**Found by.** The history checker's `deductions`, on seed 13 with 30 faults.

**Promise.** An outage costs an honest relay at most its pay for that time.

**Symptom.** A partition of 9 s had 2.06 s in its second epoch. Receipts claimed 2.68 s there, and the relay lost 309 against a limit of 249. The sum of both epochs, 4.06 s, was within the downtime.

**Cause.** A subscriber [excuses its own waits](redial-delay-counts-as-outage.md) only beyond one deadline, because an outage's first deadline is free. It did so even if that deadline lay in an
earlier epoch, whose pay may differ or be lost already. The subscriber's model claimed up to 4.8 s too much with a deadline of 5 s. An issuer can raise its claim to the longest outage
that a receipt states, so one late subscriber suffices. The record holds no receipts, so it does not prove that this caused that run's violation. Commit 5d4c705 excused none of those waits.

**Fix.** In the Go and browser subscribers, only the part of the free deadline that lies within the claim offsets a wait.

**Cost.** A relay that really is down gains up to one more deadline in each later epoch of an outage. That is under 1% of an epoch of 600 s, but up to half of one of 10 s.

**Tests.** `TestDeadlineOfAnEarlierEpochOffsetsNoWait` in internal/subscribercore, and web/subscriber/test/loss.test.ts.

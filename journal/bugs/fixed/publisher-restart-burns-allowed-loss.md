# A publisher's restart makes a relay pay for loss within its 1%

Status: fixed

**Found by.** An independent test of audits and verdicts.

**Promise.** A relay that delivers at least 99% in every window of one epoch suffers no consequence.

**Symptom.** A relay carried a stream of about 1,000 messages/s and one of 2, and every account was billed. The quiet stream's subscribers could
not reach it for 9 s of a 30 s epoch, which was about 0.2% of its deliveries. Near the end of that epoch the busy stream's publisher restarted,
and had no input yet. Receipts burned 13% and 14% of the relay's pay in two runs. If that publisher only ran out of input, they burned nothing.

**Cause.** `RecordTick` (internal/withholding/table.go) weighed a whole epoch with the last rate that it read, up to a quarter of an epoch after the end.
A restarted publisher forgets its count and reports 0, so the busy stream's deliveries vanished and the quiet stream was all of the relay's load.
Auditors disregard such a fall (`sumRateChanges`), but issuers did not.

**Fix.** When a rate halves between two ticks, the previous rate stays in the epoch's messages, and later rates add to it. If the relays show within the
epoch that the publisher has signed nothing for one epoch length, the epoch has no such messages, and only the new rate counts.

**Cost.** The issuer cannot tell a restart from the end of a burst, nor which epoch the forgotten messages belong to. The stream can therefore weigh too much in the
epoch in which the issuer reads the fall, and in the one before if that is within `T/4` of its end. A restart at a steady rate up to doubles its
weight, and a dropper then loses less pay. In the trial `billed-all`, the median relay that drops 10% keeps 68.9% of its pay instead of 67.5%; the target is 70%.

**Test.** `TestRateResetKeepsTheDeliveriesOfTheEpoch` in internal/withholding.

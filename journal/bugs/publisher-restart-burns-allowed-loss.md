# A publisher's restart makes a relay pay for loss within its 1%

Status: open

**Found by.** An independent test of audits and verdicts.

**Promise.** A relay that delivers at least 99% in every window of one epoch suffers no consequence.

**Symptom.** A relay carried a stream of about 1,000 messages/s and one of 2, and every account was billed. The quiet stream's subscribers could
not reach it for 9 s of a 30 s epoch, which was about 0.2% of its deliveries. Near the end of that epoch the busy stream's publisher restarted,
and had no input yet. Receipts burned 13% and 14% of the relay's pay in two runs. If that publisher only ran out of input, they burned nothing.

**Cause.** `RecordTick` (internal/withholding/table.go) weighs a whole epoch with the last rate that it reads, up to a quarter of an epoch after the end.
A restarted publisher forgets its count and reports 0, so the busy stream's deliveries vanish and the quiet stream is all of the relay's load.
Auditors disregard such a fall (`sumRateChanges`), but issuers do not.

**Test.** test/reproductions/core/publisher-restart-burns-allowed-loss.sh.

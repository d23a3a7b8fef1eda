# A finished publisher's last rate shields every dropper on its relays

Status: fixed

Found by an independent test of verdicts.

**How it showed.** A publisher sent 4,000 messages/s for 6 s and exited. A relay that later dropped 20% of another stream
failed 156 of 179 samples, and was never accused.

**Cause.** The ledger keeps a stream's last rate, and auditors added its deliveries to the relay's allowance for ever.

**Fix.** An audit target marks a rate that the publisher no longer confirms. Such a rate still counts, because a publisher that
is cut off from the ledger keeps publishing, and 0 would shrink an honest relay's allowance. It counts as 0 once a sample finds
that neither the relay nor a control has a frame of the last epoch. The stale rate draws the first samples to that stream, so
this takes one sample. A later frame, or a new report, restores the rate.

A report at `Close` would miss a crash. Without the ledger's mark, a restarted publisher that reports the same rate could not
be told from the stopped one.

**Cost.** A new field in the answer to `GetAuditTarget`. An idle publisher that stays cut off from the ledger keeps its last
rate, because its heartbeats are frames.

**Tests.** `TestStoppedPublishersRateShieldsNoDropper` and `TestRateOfAPublisherWithoutALedgerStillCounts` in internal/audit.

# A shared outage stops the sentinel's samples of the relays that still run

Status: fixed

**Found by** an independent test of an attempt at [partition-keeps-audit-budget](partition-keeps-audit-budget.md), on real processes.

**Promise.** A relay that drops at least 10% is ejected within three epochs.

**Symptom.** Five of ten relays, with 18% of the stake, crash (`T` = 30 s). No substitute exists, and their subscribers read from the other five. Two thirds of an epoch later
one of those begins to omit 12%. It was still active after three epochs in three of three runs, and the sentinel spent about 130 messages in the second of them. Before that attempt it spent
1,250, and the relay was ejected in time. The crash of two relays and of one of two publishers also stops the samples: an ejection took 85 s instead of 16 s.

**Cause** (read). `deductUnconfirmedDeliveries` (internal/audit/sentinel.go) takes the sentinel's and the panels' whole share of the unconfirmed deliveries from the bucket. That exceeds the
refill long before all deliveries are unconfirmed, so the confirmed ones pay for no sample until the shared outage ends, after `3.25 T`. An absent relay's subscribers count as unserved although backups serve them.

**Fix.** The deduction is undone. No release had it.

**Cost.** Audit traffic in a long partition exceeds 1% again.

**Test.** `TestSentinelConvictsADropperDuringASharedOutage` in internal/audit.

# A late report of service was paid beyond the reach of receipts

Status: fixed

Found by reading the pay rules.

**Cause.** The epochs of a ledger outage are joined only until publishers have had a quarter of an epoch to report, but reports are
accepted for one and a half. A later report was paid as part of its own epoch, and the receipts for the outage could not touch it.

**Fix.** Under rules 3 that pay is added to the relay's record of the epochs in which it served, and the claims and verdicts on
that record are applied again. The deduction is booked in the epoch that paid.

**Rejected.** Joining epochs for as long as reports are accepted would defer every deduction, and every release of pay, without end
on a ledger that has one late round in every two epochs.

**What remains.** A relay that earned nothing else from that sponsor in those epochs, and that nobody claimed against before their
settlement, has no such record.

**Cost.** None.

**Test.** `TestClaimsReachThePayForALateReport`.

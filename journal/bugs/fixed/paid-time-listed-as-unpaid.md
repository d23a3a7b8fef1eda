# Earnings list time as unpaid that the same settlement has paid

Status: fixed

**Found by** a tester of the ledger, on real processes.

**Symptom.** After a partition of 15 s a relay had its full pay, and an `unpaid_ms` of 12,000.

**Cause.** The settlement subtracted sightings and late rounds from the unpaid time, but not the publishers' reports.

**Fix.** Under rules 5 it subtracts time that a report pays on any stream, once. Each relay stores that time, so that a later sighting or report does not subtract it again. The record for deductions is unchanged, because those subtract each sponsor's reports themselves.

**Cost.** One more set of times for each relay. Time that only some of a relay's streams pay is not listed as unpaid.

**Wrong guess.** That the set can start empty at the activation. Two of the random histories then subtracted an expired ledger outage, which had never been listed as unpaid.

**Test.** `TestPaidPartitionIsNoUnpaidTime` and `TestClaimForAReportedPartitionTakesTheSamePayAsUnderRules4` in internal/ledger/state.

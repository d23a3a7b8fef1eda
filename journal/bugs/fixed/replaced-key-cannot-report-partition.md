# A replaced publisher key cannot report a partition of the ledger

Status: fixed

**Found by** a tester of the ledger, on real processes.

**Symptom.** The sponsor replaced the key during a partition of 15 s. The old key's report was rejected, and the stream paid 239,000 of 300,000.

**Cause.** A replaced key could report only if a late round had just preceded its replacement, and then only for a quarter of an epoch.

**Fix.** Under rules 5 every replaced key may report until the horizon has passed its replacement. It reports the time before that, and the rest of an outage that contains it, in which the relays may still have followed it.

**Cost.** A leaked key can claim service for an absent relay within that time.

**Wrong guess.** To make `awaitsServiceReports` true in a shared outage. It also holds back rebalancing and held pay, which colluders could then freeze.

**Test.** `TestReplacedKeyReportsItsOutage` and `TestReplacedKeyReportsNoLaterOutage` in internal/ledger/state.

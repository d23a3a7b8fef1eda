# Several sponsors together exceed a relay's capacity

Status: open

**Found by.** A review of [relay admission](../relay-admission.md).

**Symptom.** Two sponsors' issuers admitted 750 subscribers to five relays with a capacity of 100 each. A full relay refuses or displaces the
rest, and their receipts can withhold its pay. It still admits every sample, so jurors and sentinels are served.

**Cause.** Each sponsor admits up to 75% of the declared capacity, and sees no other's tickets. The ledger moves positions off a relay whose reported
audiences exceed its capacity, but only afterwards, and only if another relay has room.

**Not fixed.** No fix was tried. Issuers would need each relay's load from the ledger, which is a new part of the protocol and lags behind their
admissions. Fixed shares would refuse a large sponsor's subscribers while the relay is idle. If the ledger excused an overloaded relay, a dropper
could obtain that excuse with idle tickets.

**Test.** `TestSponsorsTogetherKeepToARelaysCapacity` in internal/issuer, an expected failure.

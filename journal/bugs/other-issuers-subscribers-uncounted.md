# Subscribers of another issuer than the stream's home are not counted, and withhold no pay

Status: open

**Found by** a review of the fixes of the issuers' failover.

**Symptom.** While a stream's home issuer is down, unreachable or full, its subscribers get their tickets from another one. They receive every
message, but the ledger's audience omits them, so the audit gives their relays too little weight, and their receipts withhold nothing.

**Cause.** The ledger keeps one count for each position, which a report replaces, and only the home issuer reports it and weighs billed accounts.
Such a subscriber renews ten times as often, and returns to the home issuer as soon as that answers.

**No fix was tried.** Forwarding the leases does nothing while the home issuer is down. Letting another issuer report needs a count for each
issuer on the ledger, an expiry for a dead issuer's count, and an account's limit that holds across issuers which cannot reach one another.

**Test.** `TestSubscriberOfAnotherIssuerCountsTowardTheAudience` in test/datapath is an expected failure.

# Subscribers of another issuer than the stream's home are not counted, and withhold no pay

Status: fixed

**Found by** a review of the fixes of the issuers' failover.

**Symptom.** While a stream's home issuer was down, unreachable or full, its subscribers got their tickets from another one. They received every
message, but the ledger's audience omitted them, so the audit gave their relays too little weight, and their receipts withheld nothing.

**Cause.** The ledger kept one count for each position, which a report replaced, and only the home issuer reported it and weighed billed accounts.
The claims of an account also waited for that account's issuer until the ledger refused them.

**Fix**, under rules 3. Each issuer reports its own leases, and the ledger adds the reports of the issuers that still confirm theirs. A stopped
home issuer's last report is a lower bound, because its subscribers move only when they renew. Each issuer weighs its receipts against the
sum. Claims that an account's issuer has not taken for an epoch go to the next issuer, which submits them with the first one's batch IDs.

**What a first design got wrong.** Each would have cost an honest relay pay, and was found by reading before the fix was run.
- A subscriber that moves after the epoch's end meets an issuer with no billed load for that epoch, so each receipt weighed as the whole relay.
  A moved subscription now stands only for itself.
- Both issuers raised an outage to their greatest share of the epoch, which added up to 1.4 outages. Each now raises it only to its least share.
- The ledger remembered a batch ID with the batch's first relay, so two different batches with one ID could both apply.
- A full home issuer redirected each renewal to a random issuer, so one subscriber held capacity at all of them.

**Rejected on paper.** Forwarding the leases does nothing while the home issuer is down. Moving the home on the ledger does nothing for a full or
partly unreachable one, and changes all of an issuer's routes at once.

**Cost.**
- A subscriber that has moved counts twice until its old lease ends: up to 0.6 epochs at another issuer, and three at a running home issuer, as
  a killed subscriber does.
- Each issuer keeps the route history of every stream, and a `WithholdPay` reads every relay.
- The [caps on idle tickets](../../free-accounts.md) apply at each issuer, so their allowance for chance grows with the number of issuers.
- If an issuer and its successor both submit, and the later one needs more batches of 1,000 relays, an account's limit can apply twice.

**Test.** `TestSubscriberOfAnotherIssuerCountsTowardTheAudience` in test/datapath, `TestAudienceIsTheSumOfTheRunningIssuers`,
`TestIssuersOfOneStreamClaimAnOutageOnce` and `TestClaimsOutlastTheirAccountsIssuer`.

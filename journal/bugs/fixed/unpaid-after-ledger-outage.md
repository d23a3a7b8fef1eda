# After a ledger outage, a running relay lost pay if an epoch ended before its first keepalive

Status: fixed

Found by reading the pay rules, and seen once in eight runs by an independent history checker, as 159 ms.

**Cause.** After an outage a relay's pay waits for a keepalive. A settlement cannot wait, and counted the open time as unpaid.

**Fix.** Under rules 3 the settlement leaves that time undecided. A keepalive within the grace pays it in the next settlement, at
the earlier price, as `carried_service_ms`.

**Rejected.** Paying the time at once charges the sponsor for relays that never return. Delaying the settlement stops the ledger's
time for everyone.

**Cost.** One field in a charge.

**Test.** `TestEpochThatEndsBeforeTheFirstKeepaliveCostsNoPay`.

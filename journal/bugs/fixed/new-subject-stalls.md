# A replaced token with another `sub` stalls the subscription

Status: fixed

**Found by** an independent test of access control and the browser subscriber.

**How it showed.** A guest's token was replaced in time by a user's. Renewals failed with "belongs to another account", and
no message arrived for 12 to 17 s.

**Cause.** The issuer refused to move a lease to another account, because a relay knows its subscribers' keys and could
otherwise void their receipts. Even an expired lease blocked until the next tick.

**Fix.** A renewal carries the subscriber key's signature that releases the previous ticket, which no relay sees. With it, or
once the lease has expired, the lease moves to the new account and keeps its slot.

**Cost.** One signature for each renewal, which the issuer verifies only when the account changes.

**Test.** `TestOnlyTheKeyHolderRenewsWithAnotherAccount` in internal/sponsornode, and web/subscriber/test/issuer.test.ts.

# A stale issuer ends a subscription to an open stream as "closed"

Status: fixed

**Found by** an independent test of clients' histories.

**How it showed.** An issuer without the ledger missed that a stream was closed and created again. When the other issuer
stopped, a subscriber of the new stream exited with 4.

**Cause.** Any grant for another stream of the name counted as proof of a closure, even one for an older stream.

**Fix.** A grant states the ledger time of its route. One with an older stream and no later ledger time is a failure of that
issuer, and the next is tried.

**Wrong guesses and rejected options.** Comparing only stream IDs and route versions would refuse every grant after a restore
of the ledger, which lowers both.

**Cost.** Two optional fields in a grant. Issuers of the previous release state no time, and are treated as before.

**Test.** `TestStaleIssuerEndsNoSubscriptionToAReopenedName` in internal/sponsornode, and web/subscriber/test/issuer.test.ts.

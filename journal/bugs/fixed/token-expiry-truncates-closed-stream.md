# A token that expires after a closure truncates the stream without a gap

Status: fixed

**Found by** an independent test of the clients.

**Promise.** A closed stream gives the remaining messages, then `ErrUnknownStream`, with a `GapError` unless its end is proven. An expired token
gives `ErrDenied` (docs/subscriber.md, What to expect).

**Symptom.** A slow reader learns that its stream has closed, and its token expires while relays still hold its backlog. It gets about 6,600 of
10,000 confirmed lines, no gap and no denial, and exits with 4, exactly as after a complete stream. A page does the same. The second release
loses the lines too.

**Cause.** After a denial past the ticket's expiry, `applyGrant` (subscriber/grant_keeper.go) keeps the closure as `endErr` and sends `EventClose`,
which ends the core without the checks of `maintainDrain`. `handleRefusal` (web/subscriber/src/driver/driver.ts) has the same two steps.

**Fix.** In both subscribers the denial replaces the closure as the last error.

**Cost.** A reader that has queued every message, but has not yet proven the end, gets `ErrDenied` too.

**Test.** `TestDenialAfterAClosureEndsTheSubscriptionAsDenied` and its browser version in test/datapath.

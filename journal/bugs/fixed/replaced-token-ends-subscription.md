# A silent issuer ends a subscription whose token was replaced in time

Status: fixed

**Found by** an independent test of the clients.

**Promise.** A subscription continues while an issuer is down, if the token file is replaced before the token expires (docs/subscriber.md).

**Symptom.** The stream's own issuer is paused, and a second one is healthy. The token file is replaced 2 s before the expiry. Some subscribers
exit with 3, "token is expired", although the file held a valid token at all times.

**Cause.** `requestGrant` (subscriber/grant_keeper.go) reads the token once for a pass over the issuers, which takes 5 s for each silent one.
`applyGrant` takes a denial as final if it arrives after the ticket's expiry, even if its request read the token before then. `handleFailure`
(web/subscriber/src/driver/grant_keeper.ts) has the same rule.

**Fix.** In both subscribers a denial is final only if its request began after the ticket's expiry.

**Cost.** `ErrDenied` can come one request later. Relays end the access at the expiry as before.

**Test.** `TestDenialOfATokenFromBeforeTheExpiryIsNotFinal` and its browser version in test/datapath.

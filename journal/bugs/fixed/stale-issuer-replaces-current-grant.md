# A stale second issuer stops a subscription that would survive an outage of all issuers

Status: fixed

**Found by** an independent test of the clients.

**How it showed.** The home issuer stopped, and a routine renewal at an issuer that had missed a key change returned the
subscriber to the replaced publisher key. It got no message and no gap.

**Cause.** A renewal accepted a route older than the one that it replaced.

**Fix.** With other keys, an older route is a failure of that issuer, and the present tickets serve on. With the same keys,
the subscription takes the new ticket and keeps its route.

**Wrong guesses and rejected options.** Refusing every older route would end a subscription with short tokens, although the
stale issuer's tickets are valid.

**Cost.** A Go subscription keeps one more encoded copy of its route.

**Test.** `TestSessionFollowsTheCurrentIssuerBesideAStaleHome` in internal/sponsornode, and
web/subscriber/test/issuer.test.ts.

# An expired token of a retired JWKS key is never denied

Status: fixed

**Found by** an independent test of access control and the browser subscriber.

**How it showed.** 45 s after the token's expiry, `subscribe` still retried and a page said `unreachable`.

**Cause.** Every failure to find a key was answered with `unavailable`, before the claims were read.

**Fix.** The claims are checked first, because invalid ones refuse a token whichever key signed it. A token whose key a later
successful fetch lacks is denied too.

**Cost.** None.

**Test.** `TestProviderOutageDeniesOnlyInvalidClaims` and `TestUnlistedKeysAreDeniedAndDoNotDelayTheNextKey` in
internal/issuer.

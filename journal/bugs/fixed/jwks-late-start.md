# An issuer that starts before the login provider refuses valid tokens for 5 minutes

Status: fixed

**Found by** an independent test of likely user reports.

**How it showed.** The provider started 2 s after the issuer, and the first ticket came after 298 s.

**Cause.** A failed fetch used up the library's one refresh in 5 minutes.

**Fix.** The issuer fetches the set itself (internal/issuer/token_keys.go and jwks.go), in one goroutine, and uses the
library only to parse keys. A failed fetch is repeated with backoff, and within a second of a request that needs it.

**Wrong guesses and rejected options.** `/readyz` does not wait for the keys: the issuer serves HS256 tokens, auditors and
receipts without them.

**Cost.** None.

**Test.** `TestProviderOutageDeniesOnlyInvalidClaims` in internal/issuer.

# A new key is not learned from a login provider that takes over 5 s

Status: fixed

**Found by** an independent test of access control and the browser subscriber.

**How it showed.** With a provider that answered after 7 s, tokens of a new key got no ticket in 380 s.

**Cause.** The fetch ran under the context of one ticket request, which ends after 5 s.

**Fix.** The issuer fetches the set itself (internal/issuer/token_keys.go and jwks.go), in one goroutine, and uses the
library only to parse keys. A fetch has its own timeout of 30 s. A request waits 3 s for it, and then gets a retryable error.

**Wrong guesses and rejected options.** Denying a token only after a fetch that started within its request would never deny
one with such a provider. A fetch that started after the token's first request counts instead.

**Cost.** The issuer remembers the hashes of up to 16,384 unverified tokens.

**Test.** `TestFetchFromASlowProviderOutlastsItsRequest` in internal/issuer.

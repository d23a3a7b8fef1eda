# After a key rotation, tokens without `kid` are denied and the removed key still admits

Status: fixed

**Found by** an independent test of access control and the browser subscriber.

**How it showed.** A provider replaced its only key. In 60 s of requests the issuer fetched nothing, denied the new key and
admitted the old one.

**Cause.** The library refreshed only for an unknown `kid`, and otherwise hourly.

**Fix.** The issuer fetches the set itself (internal/issuer/token_keys.go and jwks.go), in one goroutine, and uses the
library only to parse keys. Any token with valid claims that no known key verifies causes a fetch, which also covers a reused
`kid`. The periodic fetch runs every 5 minutes.

**Cost.** A token with a false signature waits up to 3 s for its refusal.

**Test.** `TestNewProviderKeyAdmitsAtOnceAndRevokesTheRemovedOne` and `TestRemovedProviderKeyExpiresWithoutARequest` in
internal/issuer.

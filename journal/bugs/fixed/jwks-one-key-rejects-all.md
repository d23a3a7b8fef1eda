# One unrelated key in the JWKS makes the issuer reject all keys

Status: fixed

**Found by** an independent test of access control and the browser subscriber.

**How it showed.** With one key of `"use": "tls"` in the set, no token admitted.

**Cause.** The library abandoned the set at the first key that it could not validate.

**Fix.** The issuer fetches the set itself (internal/issuer/token_keys.go and jwks.go), in one goroutine, and uses the
library only to parse keys. It parses each key alone, and skips those that are invalid or not for signatures.

**Cost.** A key with `"use": "enc"` no longer verifies tokens.

**Test.** `TestUnusableProviderKeysAreSkipped` in internal/issuer.

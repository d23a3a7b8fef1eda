# A JWKS response has no size limit

Status: fixed

**Found by** an independent test of access control and the browser subscriber.

**How it showed.** A response of 512 MiB took the issuer to 1,576 MiB.

**Cause.** The library decoded the whole body.

**Fix.** The issuer fetches the set itself (internal/issuer/token_keys.go and jwks.go), in one goroutine, and uses the
library only to parse keys. A response above 4 MiB is a failed fetch, and the last keys stay.

**Cost.** None.

**Test.** `TestInvalidJWKSResponseIsAFailedFetch` in internal/issuer.

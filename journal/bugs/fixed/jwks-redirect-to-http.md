# The JWKS fetch follows a redirect to plain HTTP

Status: fixed

**Found by** an independent test of access control and the browser subscriber.

**How it showed.** The HTTPS URL answered 301 with an `http://` location, and a token of that server's key received messages.

**Cause.** Only the configured URL was checked, and the default HTTP client follows any redirect.

**Fix.** The issuer fetches the set itself (internal/issuer/token_keys.go and jwks.go), in one goroutine, and uses the
library only to parse keys. Each redirect must name an HTTPS URL, unless the fetch started with plain HTTP on loopback and
stays there.

**Cost.** None.

**Test.** `TestJWKSRedirectToPlainHTTPIsRefused` in internal/issuer.

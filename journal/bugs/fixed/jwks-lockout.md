# One token with an unknown `kid` locks out the login provider's next key

Status: fixed

**Found by** an independent test of access control and the browser subscriber.

**How it showed.** After one token with an unlisted `kid`, valid tokens of a new key got no ticket for 5 minutes.

**Cause.** The library allowed one refresh in 5 minutes for all unknown key IDs together.

**Fix.** The issuer fetches the set itself (internal/issuer/token_keys.go and jwks.go), in one goroutine, and uses the
library only to parse keys. Requests share the next fetch, which starts within a second.

**Wrong guesses and rejected options.** A shorter interval in the library would have fixed neither the slow provider nor
tokens without `kid`.

**Cost.** Anonymous clients can cause one fetch a second.

**Test.** `TestUnlistedKeysAreDeniedAndDoNotDelayTheNextKey` in internal/issuer.

# A hanging login provider blocks the sponsor daemon's start for 60 s

Status: fixed

**Found by** an independent test of access control and the browser subscriber.

**How it showed.** The first ticket came after 61 s, also for HS256 tokens, and the monitor port stayed closed.

**Cause.** Loading the settings waited for the first fetch.

**Fix.** The issuer fetches the set itself (internal/issuer/token_keys.go and jwks.go), in one goroutine, and uses the
library only to parse keys. The first fetch runs in the background like all others.

**Cost.** None.

**Test.** `TestHangingProviderDelaysNeitherTheStartNorHS256Tokens` in internal/issuer.

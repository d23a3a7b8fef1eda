# One silent issuer stops the listings of a watchlist with a short timeout

Status: fixed

**Found by.** A tester of the subscriber's fixes, on real processes.

**Symptom.** With one of two issuers frozen, none of 8 `subscribe 'scores/*' --timeout 4s` found a new stream in 60 s. Before listings alternated, 4 of 8 did.

**Cause.** Only a request's own timeout of 5 s lowered an issuer's rank. A caller with a shorter one left first, so each listing began at the silent issuer again.

**Fix.** A request that its caller abandons after a second without an answer lowers the rank too. A shorter wait does not, because the next issuer of the same pass gets
only the rest of the caller's time.

**Cost.** A slow issuer that a caller has left is asked last for a minute. Such a watchlist still reports one failed listing a minute, and a timeout under a second still never leaves a silent issuer.

**Test.** `TestSilentIssuerLosesItsRankBeforeItsTimeout` in internal/stream/issuerclient.

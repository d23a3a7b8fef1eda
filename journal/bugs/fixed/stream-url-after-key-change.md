# Every URL from `stream url` stops working when the service key is replaced

Status: fixed

**Found by** an independent test of clients' histories.

**How it showed.** After the documented replacement of the service key, `subscribe` with an earlier URL exited with
`untrusted issuer`.

**Cause.** The URL held the service key, although subscribers also accept the sponsor key.

**Fix.** It holds the sponsor key when that has endorsed the service key. After a replacement it also holds the endorsement's
serial.

**Wrong guesses and rejected options.** The sponsor key alone would have let the thief of a replaced key, whose endorsement
stays valid, impersonate an issuer to the holders of a new URL.

**Cost.** URLs that were printed earlier keep their limit, and must be printed again.

**Test.** `TestStreamURLNamesEveryIssuerAndOutlastsTheServiceKey` in internal/cli, and `TestSessionStartsAtAFallbackIssuer`
in internal/sponsornode.

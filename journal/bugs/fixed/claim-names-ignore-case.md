# Claims named `Streams`, `EXP` or `AUD` replace `streams`, `exp` and `aud`

Status: fixed

**Found by** an independent test of access control and the browser subscriber.

**How it showed.** A token with `streams` for a free stream and a later `Streams` received a premium one.

**Cause.** encoding/json matches a struct's fields in any letter case, and the last match wins.

**Fix.** The claims are decoded into a map, and read by their exact names.

**Cost.** A login system that spelled a claim in another case must correct it.

**Test.** `TestClaimNamesAreCaseSensitive` in internal/issuer.

# Any rejection deletes an issuer's pending claims

Status: fixed

**Found by** a reader of the issuer's code, and confirmed with a unit test.

**Symptom.** An issuer that still ran with a replaced service key submitted an epoch's claims, was rejected, and deleted them. After its restart with the new key, that epoch withheld nothing.
An unpaid fee had the same effect.

**Cause.** `submitClaims` removed a batch after every error, although most errors concern the signer or the ledger.

**Fix.** A batch is removed once the ledger has applied it, or has rejected its content or its epoch. Otherwise each tick submits it again. The batch's ID makes that safe.

**Cost.** One rejected transaction and one warning for each tick, while an issuer with pending claims runs with a replaced key.

**Test.** `TestOnlyARejectionOfTheBatchRemovesItsClaims` in internal/sponsor/issuer.

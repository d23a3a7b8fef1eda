# An issuer whose view is older than its service key denies nobody

Status: fixed

**Found by** a review of the design of revocation, which listed it as a cost.

**Symptom.** An issuer that started with a new service key while the ledger was down gave tickets to revoked accounts.

**Cause.** Its cached record had the account secret encrypted for the former key. That decrypts to a wrong secret without an error, so no account's hash was in the list.

**Fix.** An issuer decrypts the secret only from a record that names its own service key, and stores it in its data directory; it is the same for every service key.
Without the secret it answers "unavailable" while a revocation is in force. Comparing the keys was not enough: a view that adopts a new key from a relay's endorsement kept the former ciphertext, and now drops it.

**Cost.** The secret is on the issuer's disk, with mode 0600. An issuer without the file, with a new key and without the ledger serves no account if its sponsor has revoked any.

**Test.** `TestViewOlderThanTheServiceKeyAdmitsNoRevokedAccount` in internal/sponsor/issuer.

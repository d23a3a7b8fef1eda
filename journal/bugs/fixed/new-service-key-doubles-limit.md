# A new service key lets an account withhold more than its limit

Status: fixed

**Found by.** A tester of tickets and access, at 77964582. The IDs are those of the [lists for testers](../../testing/README.md).

- **Severity:** medium to low: a relay loses up to twice what the account may withhold, in one epoch for each replacement.
- **Promise:** T20 (an account's receipts withhold at most its `withholding_limit` an epoch).
- **Trigger:** one account with a limit of 5,000 has six subscriptions, and cannot reach its primary. The service key is replaced 4 s after an epoch's end, while that epoch's receipts arrive, and the only issuer restarts with its directory.
- **Expected:** at most 5,000 is withheld in each epoch.
- **Got:** 6,181 to 7,408 in each such epoch, and about 3,500 in another.
- **Cause:** the account ID is a hash under the service key (internal/sponsor/granting/keyed_hash.go:24). The stored receipts keep the former ID, so `SumClaims` applies the limit to two accounts.
- **Runs:** 3 of 3, and 6 of 6 replacements.
- **Control:** the same restarts with the same key: at most 3,713.

**Fix.** The account ID is keyed with the sponsor's account secret, which is the same for every service key. `sponsor register` and `devnet` now always store that secret; before, only the first revocation did.

**Not chosen.** Refusing an epoch's receipts after a replacement would leave a dropper its pay. A switch of IDs between two epochs does not separate them either: an epoch's receipts arrive in the next one, from subscriptions that renew at any time.

**What remains.** A sponsor that registered with an earlier release changes its IDs one last time: at its issuers' upgrade if it has ever revoked an account, and otherwise at its next `sponsor register` or `sponsor revoke`.
In that epoch the limit can still apply twice. A sponsor whose own program submits `SponsorServices` without `account_secret` keeps the IDs of its service key.

**Tests.** `TestAccountIDOutlastsTheServiceKey` in internal/sponsor/issuer, and `tickets/new-service-key-doubles-limit` in test/reproductions.

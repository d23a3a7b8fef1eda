# A token with a critical header extension is admitted

Status: fixed

**Found by.** An independent test of the clients, on real processes.

**Cause.** The JWT library does not check `crit`, so a restriction that the login system marked as mandatory was ignored.

**Fix.** The issuer implements no extension, and refuses any token with that header.

**Cost.** A login system must not set `crit`.

**Test.** `TestInvalidTokensAreRefused` in internal/issuer.

# `sponsor revoke` prints its end as a bare number

Status: fixed

**Found by.** A tester of files and output as users see them.

**Symptom.** `denied_until  1802186431144`.

**Cause.** The command printed a ledger timestamp without converting it. No other command does.

**Fix.** It prints a date. **Cost:** a script that parsed the number must parse RFC 3339.

**Test.** `TestRevokeEndsTheSubscriptionsOfOneAccount` in internal/cli.

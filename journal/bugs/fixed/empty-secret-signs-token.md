# `sponsor token` signs with an empty secret file

Status: fixed

**Found by.** A tester of files as users save them.

**Symptom.** The command exited with 0, and printed a token that no issuer accepts.

**Cause.** Only the issuer checked the secret's length.

**Fix.** Signing and accepting share one check. It costs nothing.

**Test.** `TestShortSecretSignsNoToken` in internal/sponsor/issuer.

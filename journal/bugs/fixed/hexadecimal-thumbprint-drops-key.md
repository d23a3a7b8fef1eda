# A provider key with a hexadecimal `x5t` verifies no token

Status: fixed

**Found by.** An independent test of the clients, on real processes.

**Cause.** The JWKS library compares the thumbprint with the certificate, and the issuer skips each key that it rejects.

**Fix.** The issuer ignores the certificate fields, which it never used.

**Cost.** A key whose certificate does not match it is now usable. The HTTPS response is the only source of trust either way.

**Test.** `TestProviderKeyIsUsableWhateverItsCertificateFields` in internal/issuer.

# Retained messages are unreadable once every holder of a replaced secret is gone

Status: open

**Found by** a review of the fix of [service-key-empty-issuer](service-key-empty-issuer.md).

**Symptom.** The publisher exits, the service key is replaced, and every issuer starts on an empty directory. A subscriber that resumes gets
`cannot decrypt` gaps in place of the messages that relays still retain.

**Cause.** The secret derives from the old service key or the publisher key, and no running process has either, or a copy of the secret.

**No fix is possible** without giving the secret to a relay or the ledger, which must not read payloads. Wrapping it for the sponsor key
would put that key on an issuer's host. Any publisher that starts within the retention time, even with no input, restores the secret.

**Independent check.** By reading, the argument does not hold. Wrapping for the sponsor key needs only its public half. An issuer could
store its service key on the ledger, wrapped so. The command that replaces the service key already holds the sponsor key, and could wrap the
old service key again for the new one. The ledger sees only ciphertext, and no issuer sees the sponsor key. The sponsor key gains little,
because publishers already send the old secret to whichever service key it names. That costs one record for each sponsor and a change of the
ledger's rules. It was not built.

**Test.** `TestRetainedMessagesOutlastEveryHolderOfTheReplacedSecret` in test/datapath is an expected failure. It requires the gap.

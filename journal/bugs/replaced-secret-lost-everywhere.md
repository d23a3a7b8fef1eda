# Retained messages are unreadable once every holder of a replaced secret is gone

Status: open

**Found by** a review of the fix of [service-key-empty-issuer](service-key-empty-issuer.md).

**Symptom.** The publisher exits, the service key is replaced, and every issuer starts on an empty directory. A subscriber that resumes gets
`cannot decrypt` gaps in place of the messages that relays still retain.

**Cause.** The secret derives from the old service key or the publisher key, and no running process has either, or a copy of the secret.

**No fix is possible** without giving the secret to a relay or the ledger, which must not read payloads. Wrapping it for the sponsor key
would put that key on an issuer's host. Any publisher that starts within the retention time, even with no input, restores the secret.

**Test.** `TestRetainedMessagesOutlastEveryHolderOfTheReplacedSecret` in test/datapath is an expected failure. It requires the gap.

# Confirmed messages are unreadable when both keys are replaced while the issuer is down

Status: fixed

**Found by** an independent test of access control and the browser subscriber.

**How it showed.** With the issuer stopped, the publisher key was replaced, 100 lines were confirmed, and the service key was
replaced. After the restart, subscribers got a gap in place of the lines.

**Cause.** The issuer saved a secret only for the publisher keys that it saw, so nobody saved that of the new publisher key
and the old service key.

**Fix.** `payload-secrets.json` also holds the service key's X25519 private key. The next service key's issuer derives the
missing secrets from it, and deletes it after the retention time.

**Wrong guesses and rejected options.** Taking the secret from the publisher, as an empty issuer does, fails here when the
publisher has exited.

**Cost.** The file gains an optional member, which the previous release ignores. The X25519 key is the Ed25519 signing
scalar, so the data directory is now as confidential as the service key; before, it could only decrypt.

**Test.** `TestRetainedMessagesStayReadableWhenBothKeysAreReplacedWhileIssuersAreDown` in test/datapath.

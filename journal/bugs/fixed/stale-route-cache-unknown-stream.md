# `publish` says that an open stream does not exist while one ledger node hangs

Status: fixed

Found by an independent test of the commands.

**How it showed:** a stream was closed and created again. With one ledger node stopped, `publish --data-directory` sometimes exited with 4.

**Cause:** after 2 s without the ledger, a publisher resolves its names in cached routes. It kept the closed stream's ID when the ledger answered.

**Fix:** if the ledger's first answer shows that such a name has a new stream, and the closed one has accepted no message, the publisher takes
the new one, and the ID that it had returned leads there (publisher/routes.go). A name that the ledger resolved never moves.

**Rejected:** waiting for every ledger node before using the cache. That delays each start during an outage, and leaves the bug for a longer one.

**Test:** `TestCachedNameFollowsItsNewStreamOnceTheLedgerAnswers` in publisher.

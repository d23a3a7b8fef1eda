# A message for a wildcard's own name crashes a publisher without streams

Status: fixed

**Found by.** A tester of the clients, with real processes.

**Effect.** The gateway ended with a nil pointer dereference.

**Cause.** A first snapshot without routes was not stored.

**Fix.** It is stored.

**Cost.** None.

**Test.** `TestWildcardIsNoNameOfAKeyWithoutStreams` in publisher.

# A failed start with --after and --cursor-file makes the retry print old messages

Status: fixed

**Found by.** A tester of the clients.

**Symptom.** `subscribe --after N --cursor-file F` failed because the issuer was down. The same command then printed all that relays retained.

**Cause.** The first run created the file without a cursor, and an existing file overrides `--after`.

**Fix.** `AfterSequence` is the stream's cursor from the start, in the new file and in `GetCursors`.

**Cost.** None.

**Test.** `TestAfterSequenceIsACursorBeforeTheFirstSubscription` in subscriber.

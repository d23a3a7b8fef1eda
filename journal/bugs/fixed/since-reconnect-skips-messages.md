# A GET with `?since=DURATION` skipped messages when it reconnected

Status: fixed

Found by a tester of the gateway. A message that was published while the client was away never arrived, and there was no gap.

**Cause.** Until a message reaches `since`, the cursor means "pass the same time again", but a reconnection computed the duration anew.

**Fix.** Until then, and always for a wildcard, the event ID is `CURSOR@MICROSECONDS`, and that time overrides the URL's. Earlier IDs still resume.

**Cost.** An earlier gateway refuses such an ID with 400.

**Wrong guesses.** Advancing the cursor over skipped batches does nothing for an idle stream.

**Test.** `TestOutputHistory/SinceReconnection`.

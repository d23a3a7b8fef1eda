# An exit among the last values repeats them all

Status: fixed

**Found by.** The [fault check of the new clients](../../fault-check-new-clients.md), as find 7.

**Symptom.** `subscribe --latest --count 2` with a cursor file printed the same two values each time.

**Cause.** One sequence number cannot state a position among last values, so the stream had no cursor until the last of them.

**Fix.** The cursor file has an optional object `last_values`, with the range of messages that holds the values and the last one returned. A resume reads that
range again, and continues with every message after it. `CursorFile.SaveWatchlist` writes it.

**Cost.** A resume after relays have evicted that range gets a gap, where it got the current values. `GetCursor`, `GetCursors` and the JavaScript package still
have no cursor among last values. An earlier release ignores the object.

**Wrong guesses.** See [positions-and-listings](../../positions-and-listings.md).

**Test.** `TestCursorResumesWithEveryUnreturnedEvent` in subscriber, and `TestOneProcessPublishesAndResumesManyStreams` in internal/cli.

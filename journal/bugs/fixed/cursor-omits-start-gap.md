# A cursor from a subscription's start omits its possible gap

Status: fixed

**Found by.** A tester of the clients.

**Symptom.** A subscription started in a standby's run while the first publisher still confirmed. A resume from its cursor, before the first event, got neither
that publisher's next message nor a gap.

**Cause.** The start set the cursor at once, and only the first subscription reports the gap of an overlapping or provisional run.

**Fix.** The core's `ActionStart` states that such a gap follows. Both readers keep the cursor before the stream's first message until they have returned it.

**Cost.** A resume in that interval gets all that relays retain.

**Wrong guesses.** See [positions-and-listings](../../positions-and-listings.md) for the two simpler fixes.

**Test.** `TestCursorResumesWithEveryUnreturnedEvent` in subscriber, and web/subscriber/test/reader.test.ts.

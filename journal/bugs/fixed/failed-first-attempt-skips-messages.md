# A stream whose first attempt fails later starts at its next message

Status: fixed

**Found by.** A tester of the clients.

**Symptom.** A watchlist started while a stream's relays were unreachable. A message that was confirmed after `Watch` had returned came neither as a message nor
as a gap.

**Cause.** Each retry repeated the request's start. So did the first successful listing after failed ones, for streams that had been created meanwhile.

**Fix.** Every retry is a resume: without a cursor it starts after `Oldest`, at `Since` if that is set. With `StartAtLatest` it starts at the last values.

**Cost.** Such a stream also delivers what relays retain from before the watchlist, after a gap if they have evicted any.

**Wrong guesses.** A retry with `Since` at the watchlist's start would trust the local clock: one that is ahead skips messages silently.

**Test.** `TestStreamWhoseFirstAttemptFailsIsResumed` and `TestStreamThatIsCreatedWhileTheFirstListingFailsStartsAtItsFirstMessage` in test/datapath, and
web/subscriber/test/watchlist.test.ts.

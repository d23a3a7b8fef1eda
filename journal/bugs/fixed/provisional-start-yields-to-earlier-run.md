# A publisher that starts without the ledger can yield to a run that preceded it

Status: fixed

**Effect.** A publisher that starts without the ledger can exit as superseded by an earlier run, if that has a higher generation. Start it again.

**Found by** the stream simulation, in about 1 of 1,000 histories with all faults.

**Cause.** A generation may be up to 30 s ahead, after a restore or a subscriber's false cursor, and an earlier run that is cut off may renumber. A provisional run takes its generation from the clock and from the relays that it reaches.
When it later meets the higher one, at a relay or on the ledger, it takes that for a later start. It has confirmed nothing, and exits with an error.

**Fix.** A provisional run numbers [above all that the ledger can have given out](../../start-order.md), and yields only to a registered run.

**Test.** `TestProvisionalStartDoesNotYieldToAnEndedRunThatNumberedAhead` and `TestProvisionalRunYieldsOnlyToARegisteredOne` in internal/stream/publishercore. The simulation no longer omits these starts.

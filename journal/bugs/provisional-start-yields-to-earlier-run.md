# A publisher that starts without the ledger can yield to a run that preceded it

Status: open

Known issue (Stalls and wrong reports): A publisher that starts without the ledger can exit as superseded by an earlier run, if that has a higher generation. Start it again.

**Found by** the stream simulation, in about 1 of 1,000 histories with all faults.

**Cause.** A generation may be up to 30 s ahead, after a restore or a subscriber's false cursor, and an earlier run that is cut off may renumber. A provisional run takes its generation from the clock and from the relays that it reaches.
When it later meets the higher one, at a relay or on the ledger, it takes that for a later start. It has confirmed nothing, and exits with an error.

**Not built.** Order the two by the frame's publish time and by `started_at_ms`, as a start already does within 5 s. Both the relays' and the ledger's path must then number above the
earlier run, and a wrong order there would stop a live standby.

**Test.** `TestProvisionalStartDoesNotYieldToAnEndedRunThatNumberedAhead` in internal/stream/publishercore is an expected failure. The simulation's `checkSuccession` omits these starts.

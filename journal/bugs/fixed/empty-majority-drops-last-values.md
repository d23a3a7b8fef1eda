# A publisher that first reaches three restarted relays drops all last values

Status: fixed

**Found by.** A tester of the clients, with real processes.

**Effect.** 0 of 20 values were left, although two relays had them.

**Cause.** Empty relays completed the majority, and the search never started again.

**Fix.** [Inherit from the highest batch](../../inherited-values.md). The recorded end's proof states where the values lie, and a relay that was empty is no witness.

**Cost.** The first message waits for the other relays.

**Test.** `TestValuesOutlastAnEmptyMajorityThatAnswersFirst` in internal/stream/publishercore and `TestEmptyRelaysDoNotMakeAnOutdatedOneAMajority`, and the planted bug `empty-relay-is-witness` in internal/sim/streamsim.

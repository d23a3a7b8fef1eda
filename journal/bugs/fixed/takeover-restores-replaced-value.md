# A takeover puts a replaced last value back

Status: fixed

**Found by.** A tester of the clients, with real processes.

**Effect.** A value that was confirmed while the standby started was reverted for good, without a gap.

**Cause.** The standby inherited up to the heads of its `Attach`.

**Fix.** [Inherit from the highest batch](../../inherited-values.md), by the heads that the relays state once they follow the new run.

**Cost.** After a crash or a takeover the first message waits one more round trip.

**Test.** `TestTakeoverInheritsWhatWasConfirmedAfterItsAttach` in internal/stream/publishercore, and the planted bug `inherits-up-to-previous` in internal/sim/streamsim.

# One unconfirmed line at a stop makes the successor drop all last values

Status: fixed

**Found by.** A tester of the clients, with real processes.

**Effect.** A publisher lost its relays, read one line and stopped. Its successor left 0 of 20 confirmed values, without a gap.

**Cause.** The successor accepted only batches that lead up to the recorded end, which no relay had.

**Fix.** [Inherit from the highest batch](../../inherited-values.md), once a majority shows that it has no later one, and repeat every value.

**Cost.** After such a stop the first message waits about 2 s, while the relays look for the missing batch.

**Wrong guess.** Inheriting alone restores the values behind a certain gap, and the publisher after that loses them.

**Test.** `TestValuesOutlastAnEndThatNoRelayHas` in internal/stream/publishercore, and the planted bug `inherits-only-previous` in internal/sim/streamsim.

# A publish during a ledger outage makes the next publisher drop all last values

Status: fixed

**Found by.** A tester of the clients, with real processes.

**Effect.** After a provisional run that never registered, the next publisher left 1 of 20 values, without a gap.

**Cause.** It took only proofs up to the recorded end, and every relay's was above it.

**Fix.** [Inherit from the highest batch](../../inherited-values.md), whichever run signed it.

**Cost.** One repeat of all values.

**Wrong guess.** Inheriting from the recorded end would revert values that subscribers have seen.

**Test.** `TestValuesOutlastAProvisionalRunThatNeverRegisters` in internal/stream/publishercore.

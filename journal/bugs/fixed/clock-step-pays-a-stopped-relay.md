# A step of the ledger's clocks pays a relay for time in which it was down

Status: fixed

**Found by** `sightings` in test/robustness, twice in seed 6005, once that check judged each stop on its own. Sightings covered 6.5 s of a stop of 7.5 s.

**Cause.** A node dated a keepalive by its wall clock, less the offset to the clocks that date a seal. While a majority's clocks were 6 s behind, the keepalives of a relay that had just
returned fell into the slots of its stop, which were still open. A forward step did the same for future slots, until the node's next comparison of the clocks.

**Fix.** A node continues that estimate, and the time of the last seal, with its monotonic clock, and takes the later one.

**Other options** (not built). The last seal's time as a lower bound: no round is sealed during such a step, so all keepalives would fall into one slot. The monotonic clock alone: after a restart the last seal is an outage old.

**Test.** `TestStepOfAllClocksMovesNoSighting` in internal/ledger/node. Its backward step fails without the fix; its forward step is a race, and was not seen to fail.

# A ledger node that starts with its clock ahead dates its first sightings in the future

Status: fixed

**Found by** the history checker's `sightings`, with seed 920100 at 3dae6462.

**Symptom.** Two of five members restarted at 464.6 s with clocks 6 s ahead. Relay 7 was killed at 469.7 s, and both then reported it for the slot at 471.1 s, which covers it until 473.1 s. That breaks P6.

**Cause.** `findSlot` in internal/ledger/node uses the node's wall clock until `SealClockOffset` is set, which needs the clocks of a majority. A recovered node takes keepalives before that.
The ledger refuses the report with `ErrFutureSlot`, and the node repeats it until the ledger's time reaches the slot.

A node that had lost its majority kept the old offset, so a step of its wall clock in an outage had the same effect.

**Fix.** The node reads its wall clock for this only in a step with a majority's clocks, and continues with the monotonic clock. Until the first such step it keeps the arrival times of
keepalives, at most 360 for a relay, and then assigns their slots. No rule changes.

**Rejected.** Recording no keepalive until then is shorter. But a node that restarts in an outage does record the keepalives of the relays in its snapshot, and those relays would lose that pay.

**Fixed later.** A [slow clock in the first majority](slow-majority-dates-sightings-early.md) dated the keepalives too early.

**Tests.** `TestNodeThatStartsWithItsClockAheadMovesNoSighting` and both cases of `TestWrongClockOfANodeWithoutAMajorityMovesNoSighting` in internal/ledger/node fail without the fix.
`TestUndatedKeepalivesAreReportedForTheSlotsOfTheirArrival` shows that no slot is lost or added.

# A starting publisher yields to an earlier provisional run that has renumbered

Status: fixed

**Found by** the stream simulation, in 1 of 1,000,000 histories: `held-overlaps`, seed 71570. It was never released.

**Symptom.** A provisional publisher is cut off from the ledger, where other runs start and end. A further publisher starts, loses the ledger, and exits as superseded.
The provisional one then reads the log and exits too, so the stream has no publisher.

**Cause.** A start without the ledger dated the relays' latest run by its generation. A renumbering makes that later than the run's start, and no frame states which of the two it dates.
A provisional run may also never register, so yielding to it can leave no successor.

**Fix.** A provisional frame stops no publisher. One that may be the earlier waits for the ledger, leaves the provisional run 5 s to register, and then compares the start times in the log.
Ignoring the frame instead would let the earlier publisher number above its standby.

**Cost.** That publisher blocks until the ledger answers, where it used to exit, even if the provisional run ends meanwhile. A registered run's renumbering still passes for its start: the later
publisher then exits, but the stream keeps one.

**Tests.** `TestStartDoesNotYieldToAnEarlierProvisionalRunThatHasRenumbered` in internal/stream/publishercore fails without the fix.
`TestStartYieldsToALaterProvisionalRunThatReachesTheLedgerSecond` covers the opposite order.

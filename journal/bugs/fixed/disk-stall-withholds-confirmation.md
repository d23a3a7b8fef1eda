# A relay does not confirm a new run after its disk has recovered

Status: fixed

**Found by** a failure of `TestRelayWithAStalledDiskFollowsARunAndConfirmsItOnceStored` on a loaded machine.

**Symptom.** During a disk stall a relay acknowledges a new run's batches without confirming them. After the stall the confirmation sometimes did not follow until the publisher's next frame.

**Cause.** The relay repeated its acknowledgements only after the overdue write, and only for the streams in it. That write can precede the run. The repeated acknowledgement then raced with
the end of the stall, and a stream that was assigned during it got none.

**Fix.** A stream remembers that it has withheld a confirmation, and the next write acknowledges it again.

**Cost.** None.

**Test.** `TestRelayConfirmsTheRunOfAStreamAssignedDuringADiskStall` in internal/relay.

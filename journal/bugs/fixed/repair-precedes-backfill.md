# A repair just after a move gave up messages that were about to arrive

Status: fixed

**Found by** the stream simulation, in 2 of 250,000 histories of the profile `clean` (seeds 55522 and 210487). It was never released.

**Symptom.** A primary conceals a message, and most of the route is then replaced. The subscriber gets a gap, although the publisher still has the message.

**Cause.** An empty relay gets the live batches first, and the history one round trip later. Meanwhile its `RepairEnd` stated the full head, which means that it
will never have the range, and all new relays said so at once.

**Fix.** For 2 s after a gap has opened or shrunk, `RepairEnd.head` is the start of that gap, so the subscriber asks again.

**Cost.** A range that really is lost can be reported one attempt, about 5 s, later.

**Test.** `TestRepairIsFinalOnlyOnceItsGapHasStoppedFilling` in internal/stream/relaycore.

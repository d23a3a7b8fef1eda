# A message is confirmed by a relay that has another run's message under its sequence number

Status: fixed

**Found by** `TestOverlappingPublishersUnderLinkFaults`, in about one of 2,500 random cases.

**Symptom.** Two minority runs had one generation. Each publisher had its first message confirmed, and one of those was on two of five relays.

**Cause.** A relay took the other run between this publisher's attach and its frames. It refused the batch, and accepted the publisher's next
run from the same write. Its acknowledgement then showed only that run, and a head that covered the batch.

**Fix.** A publisher sends a relay no frame of a later run until that relay has answered the batches of the one before.

**Cost.** One acknowledgement's delay when a running publisher changes its generation.

**Test.** `TestRelayThatTookAnotherRunsMessageDoesNotConfirmItsSequenceNumber` in internal/publishercore.

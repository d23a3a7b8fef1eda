# A relay's gap at another publisher's message blocks every later confirmation

Status: fixed

**Found by** `TestOnlyThePublisherThatStartedLastSurvivesLinkFaults`, which draws its seed and failed in 2 of about 6,700 histories.

**Symptom.** Three publishers overlap. The first publishes on a minority of the relays, and the second's claim names that message as *previous*. The last one
supersedes both, and then confirms nothing: `5 of 5 relays have acknowledged sequence N, and 3 must`. It lasts until the relays get the first publisher's message from a peer,
which they never do if its holders have crashed.

**Cause.** `mayConfirm` (internal/publishercore/confirmation.go) ignored a `gap_end` only at a confirmed message, or below the publisher's claim. A publisher that supersedes
another has several generations, and a gap between them is at a message that it cannot resend.

**Fix.** A relay counts if its `gap_end` is in a lower generation than the first unconfirmed batch. It then has every unconfirmed message up to its head.

**Cost.** One binary search of the history for each acknowledgement and each relay with a gap above the confirmed messages.

**Test.** `TestGapAtAnotherPublishersMessageBlocksNoLaterConfirmation` in internal/publishercore.

# A gap in another run, between two of a publisher's generations, blocks every confirmation

Status: fixed

**Found by** the stream simulation, in 2 of 125,000 histories with all faults. It was never released.

**Symptom.** A publisher is cut off with unconfirmed messages, provisional standbys come and go, and it numbers above them. Subscribers get its messages, but it
neither confirms nor fails any: `Flush` waits until its context ends.

**Cause.** Most relays lack a standby's message for good. Their `gap_end` states only the end of the last gap, so it does not show whether they have the publisher's messages below it,
and they counted for none. The publisher failed messages only if it had seen a relay follow the other run. [The earlier fix](foreign-gap-blocks-confirmation.md) covers a gap below all unconfirmed messages.

**Fix.** After a stall of 5 s such a gap counts as a discard of the unconfirmed messages below it. `Flush` fails with `ErrUnconfirmed`, and later messages no longer wait.

**Cost.** The relays may have those messages, or be about to fill the gap. Confirming them would need every gap in an acknowledgement.

**Test.** `TestGapInAnotherRunAboveUnconfirmedMessagesFailsThemAndBlocksNoLaterOne` in internal/stream/publishercore.

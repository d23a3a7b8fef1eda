# A minority's false gaps can fail messages that a resend would confirm

Status: fixed

**Found by** a model's review of [an earlier fix](gap-between-generations-blocks-confirmation.md), which introduced it.

**Symptom.** A publisher reaches two of five relays for 10 s, and both state a `gap_end` in a later generation. A third returns with a real gap. `Flush` fails with
"a majority of the relays followed another publisher", although there is no other. No message is confirmed wrongly.

**Cause.** `skipDiscardedMessages` counts the relays with a gap in the publisher's own run once any relay has a discard. A discard used to need another run's signed frame, and
`findObscuredEnd` takes a relay's word. Honest relays alone cannot cause it without another run, because their gaps end at one of the publisher's batches.

**Fix.** A gap in the own run counts only beside a proven discard, or once an attached relay has stated it unchanged for 5 s. The first alone would block confirmation again when relays have gaps of both kinds.

**Cost.** Messages that really were discarded can fail up to 5 s later.

**Test.** `TestFalseGapsOfAMinorityFailNoMessageThatAResendConfirms` in internal/stream/publishercore.

# A minority's false gaps can fail messages that a resend would confirm

Status: open

Known issue (Stalls and wrong reports): After 5 s without a confirmation, a minority of lying relays can make `Flush` fail until the publisher restarts, if honest relays that lack an unconfirmed batch complete the majority.

**Found by** a model's review of [an earlier fix](fixed/gap-between-generations-blocks-confirmation.md), which introduced it.

**Symptom.** A publisher reaches two of five relays for 10 s, and both state a `gap_end` in a later generation. A third returns with a real gap. `Flush` fails with
"a majority of the relays followed another publisher", although there is no other. No message is confirmed wrongly.

**Cause.** `skipDiscardedMessages` counts the relays with a gap in the publisher's own run once any relay has a discard. A discard used to need another run's signed frame, and
`findObscuredEnd` takes a relay's word. Honest relays alone cannot cause it without another run, because their gaps end at one of the publisher's batches.

**Proposed fix.** Count a gap in the own run only beside a proven discard, or once its resend has timed out. The first alone may block confirmation again when relays have gaps of both kinds.

**Test.** `TestFalseGapsOfAMinorityFailNoMessageThatAResendConfirms` in internal/stream/publishercore.

# A verdict suspends a relay after its partition has ended

Status: open

**Found by.** An independent test of the promises under load and faults.

**Promise.** A partition costs an honest relay at most its pay for that time.

**Symptom.** With `T` = 30 s, a relay's port was blocked while its keepalives passed. The block ended once 14 seats had voted, and the jury still waited for a paused juror.
In three runs the verdict suspended the relay 5 s to 7 s after its return, for 7 s to 8 s. A relay that was killed and restarted at the same points stayed active.

**Cause.** The fix of [returned-relay-is-suspended](returned-relay-is-suspended.md) recognizes a return only by the end of an unpaid period. A relay that reaches the ledger
throughout has none, so `hasJustReturned` (internal/ledger/state/court_rules2.go) is false. The suspension lasts until a keepalive after `ResumeRound`, or the next verdict.

**Test.** test/reproductions/core/healed-relay-is-suspended.sh. Its set-up fails if the jury does not collect 14 such seats.

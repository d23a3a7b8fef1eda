# A verdict suspends a relay after its partition has ended

Status: fixed

**Found by.** An independent test of the promises under load and faults.

**Promise.** A partition costs an honest relay at most its pay for that time.

**Symptom.** With `T` = 30 s, a relay's port was blocked while its keepalives passed. The block ended once 14 seats had voted, and the jury still waited for a paused juror.
In three runs the verdict suspended the relay 5 s to 7 s after its return, for 7 s to 8 s. A relay that was killed and restarted at the same points stayed active.

**Cause.** The fix of [returned-relay-is-suspended](returned-relay-is-suspended.md) recognizes a return only by the end of an unpaid period. A relay that reaches the ledger
throughout has none, so `hasJustReturned` (internal/ledger/state/court_rules2.go) is false. The suspension lasts until a keepalive after `ResumeRound`, or the next verdict.

**Fix.** While a majority has voted `is_unreachable` and the jury still waits, those jurors try a handshake every `T/40`. One that reaches the relay
repeats its ballot without that field, which rules 3 accept once and without a fee. The verdict then only takes the pay for the proved downtime.

Letting old votes expire was rejected: one slow or colluding seat could then keep an unreachable relay on its streams.

**Cost.** Up to 20 audit messages a juror in a wait of `T/4`, and those of another 5 s. The panels' bucket is not charged for them. A relay
that returns less than `T/40` and one handshake before the verdict is still suspended, like one that returns just after it.

**Test.** `TestRetractedVotesSuspendNoHealedRelay` in internal/ledger/state, and `TestJurorRetractsItsVoteOnceItReachesTheAccused` in internal/audit.

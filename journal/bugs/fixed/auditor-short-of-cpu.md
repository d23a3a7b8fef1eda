# An auditor that is short of CPU blames the relay for lateness

Status: fixed

Found by a review of the audit's code. It was not reproduced on real processes.

**Cause.** A sample dates a frame when its goroutine handles it. Without CPU, the control's frame can be handled a deadline
before the relay's, although both arrived together. The sample's clock omitted only one pause for each timer.

**Fix.** While samples or handshakes run, one goroutine measures how late the scheduler runs it. A sample during which
that exceeded a quarter of the deadline loses its downtime, and keeps its skips. A handshake that times out under such a
delay has no result. Discarding only removes evidence, so the bound on false verdicts holds.

Subtracting the delays from the sample's clock was rejected by argument: a window would then last longer than the exposure
that the evidence assumes.

**Cost.** 20 wake-ups a second while a sample runs. An overloaded auditor finds no downtime.

**Tests.** `TestHandshakeFailureOfTheAuditorsHostDoesNotCount` and `TestSampleFailureOfTheAuditorsHostDoesNotCount` in
internal/auditnode, and `TestDiscardedDowntimeKeepsSkips` in internal/audit.

# The simulator excused deductions from honest relays, and a test discarded P4

Status: fixed

**Found by.** A review of the checks' history.

**Symptom.** The judge compared the sum of all honest relays' excess deductions with all liars' limits, so liars excused the loss of a
relay that they had never accused. It also permitted five times a relay's own loss. The test of a run on three machines discarded
every violation of the audit budget.

**Fix.** A relay may lose one limit for each false receipt against it, and nothing for its allowed loss. The test requires the budget,
unless a jury was drawn. It then logs an excess as an expected failure of [audit-traffic-exceeds-limit](../audit-traffic-exceeds-limit.md).

**Test.** Planted violations in internal/sim/report: `TestBilledLiarsMayWithholdOnlyTheirLimitsFromTheirOwnVictim` and
`TestAllowedLossExcusesNoDeduction`.

**Result.** The demo has no such violation. A scenario that shows [allowed-loss-costs-pay](../allowed-loss-costs-pay.md) now exits with 1.

**Independent check.** Both clauses hold. A simulated liar sends one receipt an epoch, so the limits of all relays add up to at most the former
pooled one. The run on three machines kept the audit budget in three runs of three, with no expected failure.

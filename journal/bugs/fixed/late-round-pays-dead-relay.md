# A short ledger pause lets a dead relay be paid for most of two graces

Status: fixed

**Found by.** An independent test of the ledger, money and books.

**Promise.** An interruption of the ledger restarts the grace, but not the pay: a silence longer than the grace is unpaid.

**Symptom.** A relay was dead for 13 s, with a grace of 6 s, and the ledger was paused for 3.5 s in the middle. The relay was paid for 9.5 s of
the 13, all but the pause, and had no `unpaid_ms`. Without the pause it was paid for 1.2 s. Under load, a pause of 1.2 s paid 8 s of a downtime of 12 s.

**Cause.** `advanceTime` (internal/ledger/state/unobserved_time.go) pays the silence before an unobserved period up to `getPaidSilenceEndMs`.
`hasMissedGrace` (pay_clock.go) then measures the silence from that period's end, so the next keepalive pays the rest too. Nothing adds the two parts.
See [dead-relay-paid-during-elections](dead-relay-paid-during-elections.md).

**Fix.** Under rules 3 the silence before the outage counts too, from the keepalive that was certainly missed.

**Rejected option.** Counting from the last keepalive would shorten a running relay's time to reconnect by up to an interval.

**Cost.** `TestSilenceWithinTheGraceIsPaidDespiteElections` had paid 20 s of silence before an outage and 30 s after it, with a grace of
33 s, which is this bug. It now has 10 s before, one interval.

**Test.** `TestSilenceBeforeAndAfterAnOutageAddsUp` in internal/ledger/state.

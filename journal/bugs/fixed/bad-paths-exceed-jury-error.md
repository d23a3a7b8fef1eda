# Jurors with a bad path raised a jury's error above its bound

Status: fixed

**Found by** the derivation in [the guarantees](../../../docs/guarantees.md#downtime). No trial has shown it.

**Promise.** P2's bound of 1e-4 for a jury, and P8.

**Cause.** An excused outage supplies one confirmation, so one wrong jury ejects. A juror whose path to the accused fails always votes for downtime, and its controls answer. With 5% of the stake beside 15% of colluders,
a seat was wrong with probability `0.15 + 0.05 + 0.8 × 0.0405`, and 13 seats with 1.7e-4.

**Fix.** `SeatError` is 0.0225 in place of 0.0365, the most that keeps the bound there: 9.9e-5. Without bad paths the error falls from 1.3e-5 to 6.1e-6. Only jurors read the constant, so no ledger rule changes, and the
bound needs upgraded jurors.

**What no rule removes.** Such a juror sees what a dropper's victim sees, so some share of bad paths always breaks the bound. The threat model now assumes at most 5%.

**Cost.** A seat needs 7% to 14% more samples, by calculation. In a wave that the budget already cannot pay (`trials --pattern '^path-faults-300-at-12$' --divisor 10 --runs 3`), of 90 droppers:

| seed | ejected in time, before | with one more miss in many seats | with as many misses as before, and a lower mean (kept) |
|---|---|---|---|
| 901 | 44 | 40 | 41 |
| 902 | 40 | 34 | 40 |
| 903 | 41 | 38 | 41 |

**Rejected.**

- With 14 seats, colluders block 0.8% of all juries.
- The lower error on follow-up juries alone saves little, because those are the ones that miss their window, and either jury may be the wrong one.
- A seat that fails every sample cannot abstain, or a relay that refuses all jurors would stay.

**Test.** `TestJuryKeepsItsBoundWithBadPaths` in internal/audit.

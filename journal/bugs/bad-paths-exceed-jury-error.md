# Jurors with a bad path count against the error bound like colluders

Status: open

Known issue (Honest relays): An honest relay with an excused outage is ejected with a probability above 1e-4 for each jury if colluders hold 15% of the stake, about 4% more has a lasting bad path to it, and it loses its whole 1%.

**Found by.** The derivation in [the guarantees](../../docs/guarantees.md#downtime). No trial has shown it.

**Promise.** P2's bound of 1e-4 for a jury, and P8.

**Cause.** The outage supplies one confirmation, so one wrong jury ejects. A juror whose path to the accused fails always votes for downtime, and its controls answer. With 5% of the stake
a seat is wrong with probability `0.15 + 0.05 + 0.8 × 0.0405`, and 13 seats with 1.7e-4.

**Not fixed.** Each remedy moves the limit and removes none, because such a juror sees what a dropper's victim sees. A seat error of 0.0225, in place of 0.0365, would cover 5%, and by
calculation lengthens each jury by 7% to 14%. Juries on partial loss already [miss their window](path-fault-droppers-stay.md). With 14 seats, colluders block 0.8% of all juries.

**Test.** `TestJuryKeepsItsBoundWithBadPaths` in internal/audit, an expected failure.

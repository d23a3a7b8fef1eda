# Jurors with a bad path count against the error bound like colluders

Status: open

Known issue (Honest relays): An honest relay with an excused outage is ejected with a probability above 1e-4 for each jury if colluders hold 15% of the stake, about 4% more has a lasting bad path to it, and it loses its whole 1%.

**Found by.** The derivation in [the guarantees](../../docs/guarantees.md#downtime). No trial has shown it.

**Promise.** P2's bound of 1e-4 for a jury, and P8.

**Cause.** The outage supplies one confirmation, so one wrong jury ejects. A juror whose path to the accused fails always votes for downtime, and its controls answer. With 5% of the stake
a seat is wrong with probability `0.15 + 0.05 + 0.8 × 0.0405`, and 13 seats with 1.7e-4.

**Not fixed.** Each remedy moves the limit and removes none, because such a juror sees what a dropper's victim sees. A seat error of 0.0225, in place of 0.0365, would cover 5%, and by
calculation lengthens each jury by 7% to 14%. Juries on partial loss already [miss their window](path-fault-droppers-stay.md). With 14 seats, colluders block 0.8% of all juries.

**Tried.** The commit "Keep a jury's error bound with 5% of bad paths" set that error, which gives 9.9e-5, and was undone. Before the sequential search, a wave
(`trials --pattern '^path-faults-300-at-12$' --divisor 10 --runs 3`) had these of 90 droppers ejected in time:

| seed | 0.0365 | 0.0225, with one more miss in many seats | 0.0225, with as many misses and a lower mean |
|---|---|---|---|
| 901 | 44 | 40 | 41 |
| 902 | 40 | 34 | 40 |
| 903 | 41 | 38 | 41 |

The cost is small, but both forms fail `TestFalseStratumShieldsNoDropper`, with 48 of 50 seats. So does an error of 0.026, which a stricter proof of skips would allow. The next step is that error with
larger seats under rules 5, and a seat that refutes a false stratum sooner.

**Test.** `TestJuryKeepsItsBoundWithBadPaths` in internal/audit, an expected failure.

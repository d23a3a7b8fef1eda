# `case show` gives an epoch's whole downtime deduction to its last case

Status: fixed

**Found by.** A reading of the code by an independent tester of the commands and books. The tests below reproduce it.

**Symptom.** Of two cases with a verdict of downtime in one epoch, the first showed no deduction and the second both. A case whose first jury had found downtime, and which then
ended in an acquittal or expired, was explained as having cost nothing.

**Cause.** The deduction from the current epoch waits for its settlement, and the state kept only the last case's ID. The explanation read only the verdict.

**Fix.** Rules 3 keep each waiting verdict, and make one deduction for each. The sum is the same. The explanation names an earlier jury's downtime.

**Cost.** One list in the state. Deductions of rules 2 stay as they were recorded.

**Tests.** `TestEachCaseOfAnEpochHasItsOwnDeduction` in internal/ledger/state, and `TestExplanationNamesTheDowntimeOfAnEarlierJury` in internal/ledger/court.

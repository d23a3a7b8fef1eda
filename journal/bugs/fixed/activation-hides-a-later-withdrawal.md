# The activation of rules 3 changes a leaving relay's record without waking a watch

Status: fixed

**Found by.** The ledger simulation's check `watch`, with seed 2972 of 3,000.

**Symptom.** A relay was serving its notice when rules 3 were activated. Its `withdrawable_epoch` rose from 9 to 10 in queries, and no watch heard of it before the relay's next change. No money or history was wrong.

**Cause.** During a notice that field is computed for each reader, and rules 3 count one more epoch.

**Fix.** The activation reports each such relay as changed. No record of the history contains that report.

**Test.** `TestActivationOfRules3ReportsTheLaterWithdrawalOfALeavingRelay` in internal/ledger/state.

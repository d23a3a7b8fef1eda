# Held pay was released between a supported case and its successor

Status: fixed

**Found by.** An independent test of the money rules.

**Symptom.** The entry that closed a case as `unpaid` and opened its confirmed successor released two epochs' pay.

**Cause.** The ledger released pay when it applied the closing, before it knew of the successor.

**Fix.** Rules 3 release pay after all of the court's effects.

**Cost.** None.

**Test.** `TestSuccessorCaseKeepsTheHeldPay`.

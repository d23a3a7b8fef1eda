# A restricted sponsor's sentinel address halved the juries' budget

Status: fixed

**Found by.** An independent test of the money rules.

**Symptom.** `audit_budget_limit` was 36,562 instead of 73,125, although the ledger rejected that sentinel's records.

**Cause.** The ledger counted deliveries as watched whenever their sponsor had a sentinel address.

**Fix.** Rules 3 count only sponsors that may accuse. The total follows each admission, and is recomputed at the activation.

**Cost.** None.

**Test.** `TestRestrictedSentinelLeavesThePanelsTheirBudget`.

# Each closed stream lets a budget spend its monthly limit again

Status: fixed

**Found by** a tester who followed the manual.

**Symptom.** With a limit of 20,000, four streams were created with a funding of 30,000 and closed. The budget was charged 100,000, and showed 20,000 as spent.

**Cause.** Only refills raised `spent`, but every refund lowered it.

**Fix.** Under rules 5 all funding counts, in the month of its transaction, and is rejected beyond a limit other than 0.

**Cost.** A sponsor must raise its limit before a top-up beyond it. Funding before the sponsor's first budget, or before the activation, does not count.

**Wrong guess.** That it suffices to count the funding, or to subtract only the refunds of refills. With either, the funding itself still exceeds the limit.

**Test.** `TestBudgetLimitsAllFundingOfTheMonth`, and "funding stays within the limit" of `TestRandomHistoriesKeepThePromisesOfPay`, in internal/ledger/state.

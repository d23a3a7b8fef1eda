# `relay earnings` omits the seat fees that a withdrawn relay receives

Status: fixed

**Found by** an independent test of the operator's tools, on real processes.

**Promise.** `relay earnings` lists pay, jury fees and rewards (docs/books.md).

**Symptom.** Two jurors vote while the treasury is empty, leave and withdraw. Forfeits then fill the treasury, which pays their owed fees to the owner's balance.
`account movements` showed 48 in seat fees, and `relay earnings --owner` 34. The missing movements have no `relay_id`. No money is lost.

**Cause** (read). For a withdrawn relay, `holdIncome` (internal/ledger/state) names the owner's balance as the destination, without the relay. `addCourtIncome`
(internal/ledger/archive/earnings.go) then indexes the fee under relay 0. An owed fee can come at any time after the vote.

**Fix.** Under rules 3 such income is recorded as two movements in one entry: into the relay's held pay, and from there to the balance.

**Limit.** A movement that rules 2 recorded names no relay, and stays out of `relay earnings`.

**Test.** `TestSeatFeeAfterAWithdrawalNamesItsRelay` in internal/ledger/state. The reproduction now lists 48 of 48.

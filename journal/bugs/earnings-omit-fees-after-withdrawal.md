# `relay earnings` omits the seat fees that a withdrawn relay receives

Status: open

**Found by** an independent test of the operator's tools, on real processes.

**Promise.** `relay earnings` lists pay, jury fees and rewards (docs/books.md).

**Symptom.** Two jurors vote while the treasury is empty, leave and withdraw. Forfeits then fill the treasury, which pays their owed fees to the owner's balance.
`account movements` showed 48 in seat fees, and `relay earnings --owner` 34. The missing movements have no `relay_id`. No money is lost.

**Cause** (read). For a withdrawn relay, `holdIncome` (internal/ledger/state) names the owner's balance as the destination, without the relay. `addCourtIncome`
(internal/ledger/archive/earnings.go) then indexes the fee under relay 0. An owed fee can come at any time after the vote.

**Test.** test/reproductions/core/earnings-omit-fees-after-withdrawal.sh.

# A node with a slow clock gives a statement of a past period that later changes

Status: fixed

**Found by.** An independent test of the ledger and presence.

**Promise.** A past period never changes (docs/books.md), and the ledger tolerates one wrong clock.

**Symptom.** One node's clock was 30 s behind. `account movements --to TIME` on that node just after TIME, a transfer, and the same query gave two results, in 6 of 12 tries.
With a correct clock none changed. The second release has the fault with any clock.

**Cause.** `waitForPassedEnd` (internal/ledger/node/closed_period.go), the fix of [past-statement-changes](past-statement-changes.md), asks only the node's own wall clock
whether the period has ended. `getLatestClock` and `estimateSealTime` use the other members' clocks too.

**Fix.** A period has also ended once the clocks that date a seal have passed its end.

**Cost.** None. The node knows those clocks only to within the delay of a member's report.

**Test.** `TestPeriodHasEndedByTheOtherClocksIfTheOwnOneIsSlow` in internal/ledger/node.

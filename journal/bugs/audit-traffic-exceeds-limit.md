# Audit messages exceed 1% of deliveries after a fall in load, or among billed liars

Status: open

Known issue (Droppers): Audit traffic exceeds 1% after a deep fall in load, or among billed liars.

**Found by.** The statistical trials; see [audit-budget](../audit-budget.md).

**Symptom.** The load of 100 relays falls to 3% just after five of them start to drop. Audit messages are about 6% of
the deliveries of the next three epochs, nine tenths of them from the sentinel. Without droppers they were 1.2% to 2.8%
in four seeds. With 15% billed liars on the busiest streams and a steady load, they were 1.1% to 1.4%.

**Cause.** Budgets follow the reported rates, which average the last epoch, so they overstate the load for that long
after a fall. Receipts and subscribers' loss reports have bounds of their own, which come on top of the auditors'
budgets.

**Tried and failed.** The budget follows the reports' slope only down to the least load of three epochs. Without that floor:

| four seeds | audit messages | droppers ejected in time |
|---|---|---|
| No droppers, as now | 1.5% to 2.1% | |
| Without the floor | 0.3% to 0.4% | |
| Five droppers, as now | 7.6% to 8.3% | 12 of 20 |
| Without the floor | 1.9% | 0 of 20 |

That still breaks this promise, and gives up the ejections. After this fall 1% of three epochs is about 2,700 messages, which is one
conviction. As the remaining load approaches 0, the samples that are open at the fall exceed any share, so no rule covers every fall.
Two other causes are fixed: [long samples](fixed/long-samples-empty-the-budget.md), and [failed ones](fixed/silent-relays-exhaust-sentinel.md) that overdrew the sentinel's
budget at a steady load. Billed liars were not tried again.

**In partitions.** A partition is [a fall in load that nobody reports](fixed/partition-keeps-audit-budget.md).

**Test.** `TestOpenBugs/audit-traffic-exceeds-limit` in internal/sim/trials, an expected failure in virtual time.
`TestSmallNetworkKeepsItsPromises` is its control.

# Audit messages exceed 1% of deliveries after a fall in load, or among billed liars

Status: open

**Found by.** The statistical trials; see [audit-budget](../audit-budget.md).

**Symptom.** The load of 100 relays falls to 3% just after five of them start to drop. Audit messages are about 6% of
the deliveries of the next three epochs, nine tenths of them from the sentinel. Without droppers they were 1.2% to 2.8%
in four seeds. With 15% billed liars on the busiest streams and a steady load, they were 1.1% to 1.4%.

**Cause.** Budgets follow the reported rates, which average the last epoch, so they overstate the load for that long
after a fall. Receipts and subscribers' loss reports have bounds of their own, which come on top of the auditors'
budgets.

**Not fixed.** No fix was tried. Budgets could follow a fall sooner. Samples that are open when the load stops, and
reports that nobody asked for, cannot be taken back.

**Test.** `TestOpenBugs/audit-traffic-exceeds-limit` in internal/sim/trials, an expected failure in virtual time.
`TestSmallNetworkKeepsItsPromises` is its control.

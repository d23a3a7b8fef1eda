# Subscribers that move between running issuers count twice, so a dropper keeps more pay

Status: open

**Found by** an independent test of the fix of [added-issuer-dilutes-receipts](added-issuer-dilutes-receipts.md).

**Promise.** Billed accounts' receipts burn the pay of a relay that serves only auditors, by the formula of docs/withholding.md.

**Symptom.** All 100 accounts are billed, and such a relay drops a fifth of their batches. The sponsor adds an issuer, to which the subscribers move at their next renewal.
In that epoch receipts withhold 55% and 64% of the relay's pay in two runs, and 91% without the new issuer. No fault is needed.

**Cause** (read). A subscriber that has moved [counts twice until its old lease ends](other-issuers-subscribers-uncounted.md); `stream show` counted 141. `measurePeaks`
(internal/withholding/weight.go) weighs the whole epoch's receipts against that peak.

**Not tried.** The first issuer would have to learn of each move, which needs a new call between issuers. Weighing against less than the peak could overstate an honest relay's loss.

**Test.** test/reproductions/core/moved-subscribers-dilute-receipts.sh.

# Subscribers that move between running issuers count twice, so a dropper keeps more pay

Status: fixed

**Found by** an independent test of the fix of [added-issuer-dilutes-receipts](added-issuer-dilutes-receipts.md).

**Promise.** Billed accounts' receipts burn the pay of a relay that serves only auditors, by the formula of docs/withholding.md.

**Symptom.** All 100 accounts are billed, and such a relay drops a fifth of their batches. The sponsor adds an issuer, to which the subscribers move at their next renewal.
In that epoch receipts withhold 55% and 64% of the relay's pay in two runs, and 91% without the new issuer. No fault is needed.

**Cause** (read). A subscriber that has moved [counts twice until its old lease ends](other-issuers-subscribers-uncounted.md); `stream show` counted 141. `measurePeaks`
(internal/withholding/weight.go) weighs the whole epoch's receipts against that peak.

**Fix.** At each tick an issuer tells the others which tickets it has replaced (`ReleaseReplacedTickets`), and the one whose lease still has that ticket releases it. Until the
ledger shows the lower count, the new issuer subtracts those subscribers from the others' count. Receipts then withheld 91% to 94% in three runs, and 93% in the control.

**Failed attempts.**
- The release alone gave 65%. A fall is reported, and then read, only four times an epoch, and the peak keeps the worst moment.
- Subtracting only confirmed releases gave 73% to 93%. The moves of the latest tick still counted twice.
- Rejected on paper: a release by the subscriber. It cannot tell two addresses of one issuer from two issuers, and would release its current lease.

**Cost.** One call to each other issuer in a tick with moves, and 50 bytes for each move. An issuer of the second release does not answer it, and counts as before.
So does one that granted a renewal whose answer was lost.

**Test.** `TestHomeIssuerStopsCountingASubscriberThatMoved` in test/datapath, and `TestMovedSubscribersLeaveTheOtherIssuersCountOnce` in internal/issuer.

# A ledger outage dismisses the case against a dropper, and the honest flagger loses its deposit

Status: fixed

Found by an independent check of the promises.

**Promise.** A ledger outage consumes none of a panel's period, and acquits nobody.

**How it showed.** With `T` = 40 s, a peer flagged a relay that omitted half of its batches from 7 s after the draw of a
20 s screening. The ledger stopped at that time, for 15 s. Jurors kept sampling, and voted `innocent` on 8 to 21 samples
with no miss. The case was dismissed as soon as the ledger returned, and the flagger lost its deposit of 50. It repeated in
three of three runs. With the ledger running, the screening passes. In one run with a steady loss of 20% and an outage
from the draw on, an honest juror voted `innocent` on 8 samples, and five seats abstained, which used up a redraw.

**Cause.** There are two, both in internal/audit:

- `verifySample` (engine.go) adds a sample with loss only after it has read a recent target from the ledger, and
  `applyTarget` discards such samples when that read fails. A sample without loss needs no read. During an outage a juror
  therefore counts exactly the samples that acquit.
- The ledger counts the period in rounds, but the juror does not. `applyCase` (juror.go) only ever moves `lastVoteAt`
  earlier, and `voteAt` is fixed at the draw, so the juror votes at the original time.

**Fix.** A sample with only skips waits for the next read of the target. One with downtime is still discarded, because a relay
that restarts without a ledger may not know its streams. The driver tells the juror when no round has been sealed for a few
seconds. Its seats then open no sample and cast no vote without a proof, and the next round extends their periods by the
outage. A seat that still has an unverified loss at its deadline abstains.

**Cost.** A juror that is cut off from the ledger's updates votes only on a proof.

**Test.** `TestLedgerOutageAcquitsNobody` in internal/audit.

# Relays that fail only their peers' samples cost honest flaggers their deposits

Status: open

Known issue (Honest relays): Without a sentinel, relays that fail only their peers cost honest flaggers their deposits. †

**Found by.** A review that devised adversaries from the documentation; see [unlisted-adversaries](../unlisted-adversaries.md).

**Symptom.** In a network of 100 relays without a sentinel, colluders skipped batches for their peers and served their jurors. The flags were
true and were dismissed. Honest relays lost 1,987 more in deposits than they earned from the court.

**Cause.** A draw is public, so the accused knows its jurors.

**Failed attempts.** Refusing the flags of a relay that has lost one within three epochs left a loss of 1,787.
It would also let colluders silence their peers.

**Not fixed.** The ledger sees the same flags and votes when colluders flag an honest relay. A refund for one is a refund for the other, and
makes a flag storm free. The loss is bounded by half of the stake and is restored from later pay.

**Independent check.** The argument holds, by reading, while the flaggers of one relay hold at most 15% of the stake. Beyond that they
cannot all collude, so a refund would be safe, but the accused chooses how many peers it fails. Signed proof of a skip would not help,
because the accused can be silent instead.

**Test.** `TestOpenBugs/provoked-flags-cost-deposits` in internal/sim/trials, an expected failure in virtual time.
`TestHonestPeersRarelyLoseADeposit` is its control. Without an attack, a peer loses a deposit on a relay with a poor link in 2 to 4 of 24 runs.

# A large relay's vacancy overloads the small ones, and burns some of their pay

Status: fixed

**Found by** an independent test of the fix of [full-relays-overfill-small-relay](full-relays-overfill-small-relay.md), on real processes.

**Promise.** A relay that serves up to its capacity keeps its pay.

**Symptom.** Four relays have a capacity of 20 and one of 200, with 160 billed subscribers (`T` = 20 s). The large one is in maintenance for 5 s. In two of three runs receipts withheld
3% of a small relay's pay in the next epoch. Before that fix the test saw 5% to 17%.

**Cause.** The displaced subscribers exceed the remaining capacity, and keep their grants until they renew. Those that a full relay refuses read from the returned one, and send receipts.
The ledger excuses overload only with [several sponsors](sponsors-exceed-capacity.md).

**Failed attempt.** The issuer refused the receipts of each lease that it had put on a relay beyond its share, until a lease duration after that. Two of four runs still withheld 3%.
A tick counts a lease at its slot's primary, not at the one in its grant, so a relay probably looks free while displaced subscribers still fill it.

**Rejected on paper.** Ignoring all receipts against an overloaded relay: a dropper could arrange that with a colluder's maintenance, for all of its streams.

**Fix.** A ticket names the holder of its position, and a receipt counts only against that relay. The subscribers of a vacant position keep their slots, and are
best effort at their backups, which close them first. The run on real processes was not repeated.

**Tests.** `TestVacancyMakesNoOtherRelayLiable` in internal/sponsor/audience, and `TestReceiptCountsOnceAndOnlyAgainstItsPositionsHolder` in internal/sponsor/claims.

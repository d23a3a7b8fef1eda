# Statements silently left out a settlement that was too large to list

Status: fixed

Found by reading the limits of the ledger.

**Cause.** A settlement over 60 MiB, which takes several hundred thousand streams, drops its lists of relays and then its charges
([ledger-limits](../../ledger-limits.md)). A sponsor's statement then lacked that epoch, or showed that no relay was paid, and a relay's
earnings showed no stream. Nothing said why.

**Fix.** A statement whose range has an epoch without charges is refused, with that epoch's number; the account statement has the
total. An unknown count or shortfall is empty instead of 0, and earnings say that the settlement is abridged.

**What remains.** The history does not hold that detail. Payments, movements and balances are always complete. Spreading the charges
over later records would keep it, but every reader would have to join them; that was not built.

**Cost.** None.

**Test.** `TestAbridgedSettlementGivesNoIncompleteStatement`.

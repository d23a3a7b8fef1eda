# After a genesis from the future, a statement prints a period that excludes its movements

Status: fixed

**Found by.** An independent test of the ledger, money and books.

**Promise.** A statement sums the movements of the period that it prints.

**Symptom.** `created_at_ms` was 30 minutes ahead, and the first seal corrected the ledger's time. A statement summed a transfer of 05:35:59, and printed
05:36:01 as both `from` and `to`.

**Cause.** `readStatement` (internal/ledger/node/service_books.go) raises the printed start to the genesis's `created_at_ms`, which
[no longer bounds](genesis-clock-stops-ledger.md) the dates of movements.

**Fix.** The printed start is no later than the period's first movement.

**Cost.** One more read of the archive for a statement.

**Test.** `TestStatementPeriodHoldsItsMovementsAfterAGenesisFromTheFuture` in internal/ledger/node.

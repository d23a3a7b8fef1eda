# A statement prints another period than it covers

Status: fixed

Found by: independent test of the commands and books.

**How it showed.** A statement that started at the previous one's printed `to` listed a transfer again. `sponsor statement --to`
with an epoch's printed end left that epoch out.

**Cause.** Times were printed in whole seconds, and periods end on any millisecond.

**Fix.** Times that bound a period, and those of movements, have milliseconds. A statement up to now ends at the ledger's time, or
waits for the next seal if the account has a movement of that time.

**Rejected and failed attempts.** Milliseconds alone, the obvious fix, turn the double count into an omission: the statement ended
1 ms after the ledger's time, and a later movement of the same round belonged to neither statement. Always ending at the ledger's
time would hide a transfer that was just acknowledged.

**Cost.** A statement directly after a movement waits up to one round. Six printed fields gain a fraction.

**Test.** [`TestConsecutiveStatementsListEachMovementOnce`](../../../internal/cli/statement_test.go),
[`TestSponsorStatementCoversItsPeriod`](../../../internal/cli/statement_test.go).

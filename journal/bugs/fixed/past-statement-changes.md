# A statement of a past period changes through a later transfer

Status: fixed

Found by: independent test of the commands and books.

**How it showed.** `account statement --to TIME` just after TIME, a transfer, and the same statement again gave two closing
amounts, in 9 of 24 tries.

**Cause.** A movement is dated at the last seal, so a period gains movements until the first seal after its end. The node answered
at once, and cut the period short.

**Fix.** If the node's clock has passed a period's end, the node waits for that seal: for statements, movements, charges, earnings
and epoch summaries.

**Rejected and failed attempts.** Dating movements by the wall clock would put a time into the books that the history does not
hold.

**Cost.** Such a query waits up to one round, 2 s by default.

**Test.** [`TestStatementOfAPassedPeriodNeverChanges`](../../../internal/cli/statement_test.go).

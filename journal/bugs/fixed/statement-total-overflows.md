# `account statement` reverses the sign of a total above 2^63

Status: fixed

**Found by** an independent test of the operator's tools, on real processes.

**Symptom.** On a network with a supply of 10^18, an account receives 9 × 10^17 eleven times and returns it each time. Its statement lists the received transfers as
-8546744073709550616 and the sent ones as 8546744073709551616, and exits with 0. Commit a889453 does the same.

**Cause** (read). The supply bounds a holding, but not its turnover. `accountStatementCommand.Run` converts `credit` and `debit` to `int64`. Above 2^64 the archive's
`totals` wrap too, and with them the API's answer.

**Fix.** The archive sums in 128 bits, and `MovementTotal` has the high words. A stored total has a second entry only if those are not 0, so existing archives need no rebuild.

**Rejected option.** Refusing such a period would still need the wider sums, to notice the overflow.

**Cost.** Two API fields. An archive whose totals had wrapped before the fix must be deleted, so that the node rebuilds it.

**Test.** `TestStatementTotalsAreExactBeyond64Bits` in internal/cli, and `TestTotalsKeepTheirCarryThroughEncodingAndReversal` in internal/ledger/archive.

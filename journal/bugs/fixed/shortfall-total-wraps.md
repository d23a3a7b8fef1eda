# An epoch's `total_shortfall` wraps around

Status: fixed

Found by: independent test of the money paths.

**How it showed.** Two unfunded streams with the highest legal pay and one with 9 gave a total of 7.

**Cause.** The archive added without saturation, and so did `sponsor statement --by-stream`.

**Fix.** Both saturate.

**Cost.** The archive's format is 3, so each node rebuilds its archive once, and answers no query of the history until it has.

**Test.** [`TestSponsorStatementCoversItsPeriod`](../../../internal/cli/statement_test.go).

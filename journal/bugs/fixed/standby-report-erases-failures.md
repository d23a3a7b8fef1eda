# After a sentinel failover, one quality report erases the other

Status: fixed

Found by: independent test of the commands and books.

**How it showed.** 2 failed of 305 samples became 0 of 32 when the second sentinel reported on the same epoch.

**Cause.** A sponsor's later report replaced its earlier one, but each sentinel reports only its own counts, and clears them when
it does.

**Fix.** Reports add up. They are summed when read, so past epochs are corrected too.

**Rejected and failed attempts.** Receipt counts look like the same mistake but are not: each deduction carries its sponsor's
total so far.

**Cost.** A program that corrected a report by sending another now adds to it.

**Test.** [`TestBooksAgreeAfterWithholdingAnEjectionAndARefund`](../../../internal/cli/books_test.go), which used to assert the
replacement.

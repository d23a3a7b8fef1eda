# An import's check and cost leave out the fee for stream IDs

Status: fixed

Found by: independent test of the commands and books.

**How it showed.** A second season of 40,000 streams passed its dry run with a cost of 400,000, spent 405,523 on 38,000 streams,
and exited with 3.

**Cause.** The plan summed only the funding.

**Fix.** The query `QuoteStreams` returns the fee from the code that charges it, and checks the limit on streams. `cost` includes
the fee.

**Rejected and failed attempts.** Repeating the price in the command would have been a second copy of a rule that has versions.
The ordinary transaction fee is left out: an import gains more free units than it uses, so the fee applies only if other
transactions have used up the sponsor's 4,096, and those renew at a time that a dry run cannot fix.

**Cost.** One more query. `stream import` needs a ledger node of this release.

**Test.** [`TestImportCostIncludesTheRegistrationFee`](../../../internal/cli/stream_import_test.go).

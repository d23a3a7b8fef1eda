# An import with a bad row passes its dry run, spends money and exits with 3

Status: fixed

Found by: independent test of the commands and books.

**How it showed.** Row 1,200 named another sponsor's publisher key. The import created 1,000 streams and exited with 3, which says
that nothing changed.

**Cause.** The plan did not check publisher keys, and the last batch's error decided the exit code.

**Fix.** `QuoteStreams` checks each distinct key. Import, update and close share `submitBatches`, which exits with 1 once a batch
has been applied.

**Rejected and failed attempts.** `ListStreams` by publisher key would have needed no new query, but it misses a replaced key,
which still belongs to its sponsor.

**Cost.** One query for every 400 distinct keys. A partial change exits with 1 in place of 3, 5 or 130.

**Test.** [`TestImportChecksPublisherKeysBeforeItSpends`](../../../internal/cli/stream_import_test.go),
[`TestPartialChangeExitsWith1`](../../../internal/cli/stream_import_test.go).

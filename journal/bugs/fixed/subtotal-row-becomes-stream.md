# A row of column sums becomes a funded stream

Status: fixed

Found by: independent test of the commands and books.

**How it showed.** A last row `Subtotal,600,60000` became a stream, and doubled the spending.

**Cause.** The import recognized totals by four English labels.

**Fix.** Whatever its label, a row is refused with its line if both amounts equal the sums of two or more rows: of its section, of
the rows directly above the last row, or of all rows below the first. `--allow-sum-rows` imports such rows as streams.

**Rejected and failed attempts.** Comparing each row with every run of rows above it would refuse nearly every long list with
price tiers (100, 100, 200). A warning would come after the money has moved. Not detected: a sum of one row, which looks like a
second stream at the same price, and a row that sums only one of the two columns.

**Cost.** A valid file with such a row needs the flag.

**Test.** [`TestSumRowsAreNamedWhateverTheirLabel`](../../../internal/cli/streamlist/streamlist_test.go),
[`TestSumRowIsImportedOnlyOnRequest`](../../../internal/cli/stream_import_test.go).

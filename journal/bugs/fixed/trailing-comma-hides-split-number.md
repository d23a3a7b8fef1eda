# An import accepts a split number if another row has a trailing comma

Status: fixed

**Found by.** An independent test of the ledger and the commands.

**Symptom.** Under `name,pay_per_epoch,funding,min_relay_stake`, the row `scores,1000,1,500,` is refused. Beside `news,10,5000,,` it creates a stream with a funding of 1 and a least stake of 500.

**Cause.** `countUnsplitCells` (internal/streamlist) takes equal cell counts and one row without a possible split as proof that every surplus cell is a
[trailing comma](trailing-commas-refuse-valid-row.md). Such a file has two valid readings.

**Fix.** No row vouches for another. A row that may hold a split number is refused, with its line and column, if it has more cells than the header or than any other row.
That also covers a header with a trailing comma, and rows that omit their last cells.

**Cost.** A valid file with such a row, as `a,300,900,5,` under four titles, is refused again. The error gives the remedy: the same number of commas on every line. Semicolons work too.
If all lines have equally many cells, `1,500` under two settings is two values, as in any CSV file.

**Test.** `TestPossibleSplitIsRefusedInARowLongerThanAnotherLine` in internal/streamlist, which also imports each file after either correction.

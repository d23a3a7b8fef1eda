# An import accepts a split number if another row has a trailing comma

Status: open

**Found by.** An independent test of the ledger and the commands.

**Symptom.** Under `name,pay_per_epoch,funding,min_relay_stake`, the row `scores,1000,1,500,` is refused. Beside `news,10,5000,,` it creates a stream with a funding of 1 and a least stake of 500.

**Cause.** `countUnsplitCells` (internal/streamlist) takes equal cell counts and one row without a possible split as proof that every surplus cell is a
[trailing comma](trailing-commas-refuse-valid-row.md). Such a file has two valid readings.

**Test.** test/reproductions/tools/trailing-comma-hides-split-number.sh.

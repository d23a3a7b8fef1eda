# An import refuses a valid file whose rows end with a comma

Status: fixed

**Found by.** An independent test of the books.

**Symptom.** Under `name,pay_per_epoch,funding,relay_count`, the row `a,300,900,5,` was refused with the advice to write digits only, which it did.

**Cause.** A surplus cell is evidence of a [split number](notes-column-absorbs-digit-group.md), even if every row of the file has one.

**Fix.** A surplus cell is no evidence if all rows have the same number of cells and one of them holds no digits that could be split. Otherwise the error
counts the cells and names the trailing comma.

**Rejected option.** Accepting that row alone. It is also a well-formed row with a pay of 300,900, a funding of 5 and no `relay_count`, which the ledger
accepts, so only a guess at the amounts could decide.

**Cost.** The file is parsed twice.

**Tests.** `TestVariantsGiveTheSameOrders` and `TestPossibleSplitIsRefusedInARowLongerThanAnotherLine` in internal/streamlist.

**Later.** The exception [hid a split number](trailing-comma-hides-split-number.md) and was removed. Such a row is refused, with advice that applies to it.

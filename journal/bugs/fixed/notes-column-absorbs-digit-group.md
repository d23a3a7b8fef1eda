# A column of notes absorbs the thousands of an unquoted amount

Status: fixed

**Found by.** An independent test of the operator's tools, commands and books.

**Promise.** An import refuses an ambiguous number.

**Symptom.** Under the header `name,pay_per_epoch,funding,notes`, the typed row `quotes,300,30,000,` created a stream with a funding of 30, without a
warning. Without the column of notes the import refuses the row. The second release has the fault too.

**Cause.** `parseRow` (internal/streamlist/streamlist.go) accepts a row with more cells than the header if the surplus is empty, and a note may hold `000`.

**Fix.** In a comma-separated file, a setting of up to three digits and a following cell of three are refused if there is evidence of a shift: that cell is a note, or a setting with a
leading zero, or the row has a surplus cell and a number in its last, optional column.

**Rejected option.** Refusing every surplus cell would refuse rows with a trailing comma, and miss `30,500` before an omitted note.

**Cost.** A note of exactly three digits after a small amount needs another separator.

**Test.** `TestErrorNamesLineAndCause` in internal/streamlist.

# A column of notes absorbs the thousands of an unquoted amount

Status: open

**Found by.** An independent test of the operator's tools, commands and books.

**Promise.** An import refuses an ambiguous number.

**Symptom.** Under the header `name,pay_per_epoch,funding,notes`, the typed row `quotes,300,30,000,` created a stream with a funding of 30, without a
warning. Without the column of notes the import refuses the row. The second release has the fault too.

**Cause.** `parseRow` (internal/streamlist/streamlist.go) accepts a row with more cells than the header if the surplus is empty, and a note may hold `000`.

**Test.** test/reproductions/tools/notes-column-absorbs-digit-group.sh

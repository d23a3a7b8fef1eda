# Grouped digits hide a misspelled title from an import

Status: open

**Found by.** An independent test of the operator's tools, commands and books.

**Promise.** A misspelled title is an error.

**Symptom.** A column `min_stake` with `50'000`, or with a no-break space as French spreadsheets write it, was ignored without a warning. The stream got
`min_relay_stake` 0, which no update can change. With `50000` the import refuses the file. The second release has the fault too.

**Cause.** `newUnknownColumn` (internal/streamlist/header.go) treats a value as text unless it matches `numberPattern`, which lacks separators that
`parseInteger` accepts. A `deadline` of `2 seconds` and a `publisher` with a `0x` prefix are ignored in the same way.

**Test.** test/reproductions/tools/grouped-digits-hide-misspelled-title.sh

# Grouped digits hide a misspelled title from an import

Status: fixed

**Found by.** An independent test of the operator's tools, commands and books.

**Promise.** A misspelled title is an error.

**Symptom.** A column `min_stake` with `50'000`, or with a no-break space as French spreadsheets write it, was ignored without a warning. The stream got
`min_relay_stake` 0, which no update can change. With `50000` the import refuses the file. The second release has the fault too.

**Cause.** `newUnknownColumn` (internal/streamlist/header.go) treats a value as text unless it matches `numberPattern`, which lacks separators that
`parseInteger` accepts. A `deadline` of `2 seconds` and a `publisher` with a `0x` prefix are ignored in the same way.

**Fix.** Under a title that resembles a missing setting, any value is an error that has a digit before its first letter, or 32 hexadecimal digits in a row. Other unknown columns
warn for every number that a setting accepts.

**Cost.** Such a column with dates or numbered text must be renamed.

**Test.** `TestMisspelledTitleIsAnErrorInEveryNumberFormat` in internal/streamlist.

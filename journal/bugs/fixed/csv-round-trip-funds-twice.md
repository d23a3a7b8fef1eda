# Importing the names that `stream list --csv` printed funds streams twice

Status: fixed

Found by: independent test of the commands and books.

**How it showed.** The list printed `@reuters` as `'@reuters`, and the import created and funded a stream of that name.

**Cause.** The CSV writer escapes formulas with an apostrophe, and the import did not remove it.

**Fix.** `output.UnescapeFormulas` inverts the escape, and the import calls it.

**Rejected and failed attempts.** Removing the apostrophe alone was not enough: `@a` and `'@a` printed alike, so the writer now
escapes text that looks escaped. It would also have repeated the bug for whoever had imported `'@a` before, whose unchanged file
now means `@a`. The import refuses a new name whose escaped form is an open stream.

**Cost.** A name that starts with an apostrophe and a formula character needs a second apostrophe in a file.

**Test.** [`TestImportOfPrintedNamesAddsNothing`](../../../internal/cli/stream_import_test.go), and `FuzzEscapeFormulas`.

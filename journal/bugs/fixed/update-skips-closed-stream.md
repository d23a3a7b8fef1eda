# `stream update` skips a named stream that is closed, and exits with 0

Status: fixed

Found by: independent test of the commands and books, as a lead.

**How it showed.** With two names, a closed one was left out silently. With one name the ledger rejected it.

**Cause.** Update shared its selection with `stream close`, which must skip closed streams to be repeatable.

**Fix.** An update that names a closed stream is refused before anything changes.

**Cost.** None.

**Test.** [`TestExitCodeNamesTheCause`](../../../internal/cli/outcome_test.go).

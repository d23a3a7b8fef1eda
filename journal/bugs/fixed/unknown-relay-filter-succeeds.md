# `case list --relay` and `stream list --relay` succeed for an unknown relay

Status: fixed

Found by: independent check of the promises.

**How it showed.** A mistyped ID gave an empty list and exit 0, which reads as a relay without cases.

**Cause.** The ID was only a filter.

**Fix.** Both commands look the relay up, and exit with 4.

**Cost.** One more query.

**Test.** [`TestExitCodeNamesTheCause`](../../../internal/cli/outcome_test.go).

# An empty path setting means the working directory

Status: fixed

Found by: independent test of the operator's tools.

**How it showed.** With `STREAMJURY_DATA_DIRECTORY=`, as a template leaves an undefined variable, `ledger run` stored the ledger
in its working directory. With `previous_token_secret = ""`, `sponsor run` failed to read that directory.

**Cause.** The flag parser expands an empty path unless the flag has a default, so no check for an unset value saw it.

**Fix.** Every path setting has the empty default. An empty value is unset, and a command that needs it exits with 2.

**Rejected and failed attempts.** Letting the file apply in place of an empty variable would keep a previous token secret in force
that an operator meant to clear.

**Cost.** None.

**Test.** [`TestEmptyPathSettingIsUnset`](../../../internal/cli/outcome_test.go).

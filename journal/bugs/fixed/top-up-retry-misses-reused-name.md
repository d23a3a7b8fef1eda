# A retried top-up is rejected after its stream's name was reused

Status: fixed

**Found by.** An independent test of the operator's tools, commands and books.

**Symptom.** A top-up was applied, its stream was closed, and a new one took the name. The retry with the same `--request-key` exited with 3, which means that nothing changed.

**Cause.** The retry resolves the name to the new stream, so the ledger sees another action under a used request ID.

**Fix.** After that conflict the command reads the first result for each stream that has had the name, with an expired copy that cannot apply.

**Cost.** A list of the sponsor's streams, only after a conflict.

**Test.** `TestTopUpRetryFindsItsFirstResultAfterTheNameIsReused` in internal/cli.

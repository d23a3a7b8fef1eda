# A payment that is repeated with an empty `--request-key` is applied twice

Status: fixed

**Found by.** An independent test of the commands and books.

**Symptom.** `account transfer --request-key "$KEY"` with an unset variable exited with 0 and no warning, and each repeat paid again.

**Cause.** `submitOnce` (internal/cli/request_key.go) cannot tell an empty key from an absent flag, and generates a new key for each call.
`stream top-up`, `relay add-stake` and `relay reduce-stake` use it too.

**Fix.** An empty key exits with 2.

**Cost.** A script that passed an empty key for none must omit the flag.

**Test.** `TestEmptyRequestKeyIsRefused` in internal/cli.

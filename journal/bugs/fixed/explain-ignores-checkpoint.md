# `case explain` ignores a wrong checkpoint without `--export`

Status: fixed

**Found by.** A reading of the code by an independent tester of the commands and books. The tests below reproduce it.

**Symptom.** With a wrong `--checkpoint`, `--extends` or `--genesis-hash`, the command printed the node's answer and exited with 0.

**Cause.** Only the verification of an export reads those flags.

**Fix.** Without `--export` they exit with 2.

**Cost.** None.

**Test.** `TestCaseExplainRefusesATrustAnchorWithoutAnExport` in internal/cli.

# `verify --checkpoint` always exits with 2

Status: fixed

**Found by.** An independent test of the ledger, money and books.

**Promise.** `--checkpoint` exposes a fork or a rollback, and verifies a history after a restore that discarded the beacon's key.

**Symptom.** Every `verify FILE --checkpoint COUNT:HASH` ends with "--extends and --checkpoint can't be used together". `case explain --export` has the
same flags. The second release accepts the command. `verify FILE --extends ""`, as from an unset shell variable, now prints `verified true` without
comparing anything; the second release exits with 2.

**Cause.** `KeepEmptyPaths` (internal/config/config.go), the fix for [an empty path](empty-path-selects-working-directory.md), gives every path flag a
default. kong counts a flag with a default as set when it checks an `xor` group, so `--extends` is always set.

**Fix.** Only settings get that default. An empty `--checkpoint`, which also the second release ignored, is now refused.

**Cost.** None. No test had passed `--checkpoint` on the command line.

**Test.** `TestVerifyRefusesAnEmptyReferenceAndAcceptsACheckpoint` in internal/cli.

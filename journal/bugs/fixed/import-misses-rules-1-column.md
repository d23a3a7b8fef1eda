# Under rules 1, a declared rate passes the dry run and stops the import part-way

Status: fixed

**Found by.** An independent test of the operator's tools, commands and books.

**Promise.** An import checks the whole file first.

**Symptom.** On upgraded nodes that still had rules 1, the dry run of 1,200 rows passed. The import then funded 1,000 streams and stopped with
`StreamSettings has 2 bytes of unknown fields`, because the last row had a `declared_messages_per_s`. The second release has the fault too.

**Cause.** `planImport` (internal/cli/stream_create.go) does not check that setting against the rules in force, as `checkRules2Flag` does for other commands.

**Fix.** The plan makes that check. No other column is newer than rules 1.

**Cost.** One more query for a file with that column.

**Test.** `TestDryRunRefusesADeclaredRateUnderRules1` in internal/cli.

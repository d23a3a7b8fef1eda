# Under rules 1, a dry run passes for a closed name that the import rejects

Status: fixed

Found by: independent test of the operator's tools, as a lead.

**How it showed.** `stream import --dry-run` counted a closed stream's name as a new stream.

**Cause.** The plan always applied the naming rule of rules 2.

**Fix.** It takes that rule from the rules in force.

**Cost.** One more query.

**Test.** [`TestDryRunRefusesAClosedNameUnderRules1`](../../../internal/cli/stream_import_test.go).

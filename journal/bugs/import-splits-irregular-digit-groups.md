# An import reads an unquoted `1,50,000` as 1

Status: open

**Found by** an independent test of the ledger and the commands.

**Symptom.** Under `name,pay_per_epoch,funding,notes,owner`, the row `scores,1000,1,50,000,,` creates a stream with a funding of 1, although it has two cells more than every other line.
`1500,000` gives 1500 in the same way, while `150,000` is refused. Commit a889453 has the fault too.

**Cause** (read). `checkSplitNumbers` (internal/streamlist) considers only what `digitGroupsPattern` matches: up to three digits, a comma and exactly three more. Ignored columns take the other groups.

**Test.** test/reproductions/tools/import-splits-irregular-digit-groups.sh.

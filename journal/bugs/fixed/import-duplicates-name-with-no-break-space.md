# `stream import` funds a second stream when a name's space becomes a no-break space

Status: fixed

**Found by** an independent test of the operator's tools, on real processes.

**Symptom.** A repeated import planned a new stream for a name that differed only in U+00A0 for a space.

**Cause.** The [check for similar names](import-duplicates-padded-name.md) ignored spaces only at a name's ends.

**Fix.** It treats all Unicode spaces as equal, so the import exits with 2 and prints both names with escapes.

**Cost.** Only `stream create` can add such a name beside the other.

**Test.** `TestImportFundsNoSecondStreamForAnotherKindOfSpace` in internal/cli.

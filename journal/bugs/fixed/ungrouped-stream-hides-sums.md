# A stream outside any group hides every subtotal and the grand total

Status: fixed

**Found by.** An independent test of the ledger and the commands.

**Promise.** An import refuses a row of sums.

**Symptom.** A sheet had one stream without a subtotal, two groups with a subtotal each, and a last row `Overall Total`. The import exited with 0, funded all three totals as
streams, and took 23,000 in place of 8,000. Without the first stream it refused the file. The second release has the fault too.

**Cause.** `findGroupSums` (internal/streamlist/sums.go), the fix of [one-row-section-hides-sums](one-row-section-hides-sums.md), needs every stream to be in a group with a subtotal.
`findSectionSums` adds the first stream to the first group, and so matches no later row.

**Fix.** A row that equals the sum of any run of streams directly above or below it is refused if a grand total confirms that reading, or its name contains `total`.

**Cost.** A valid list of that form needs `--allow-sum-rows`. Without either sign such a row still looks like a price tier, and passes.

**Test.** `TestSumRowsAreNamedWhateverTheirLabel` in internal/streamlist.

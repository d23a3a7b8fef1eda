# A group of one stream hides every later subtotal and the grand total

Status: fixed

**Found by.** An independent test of the operator's tools, commands and books.

**Promise.** An import refuses a row whose amounts are the sums of other rows.

**Symptom.** A sheet had three groups with a subtotal each, and a last row `Overall Total`. The first group had one stream. The import exited with 0,
funded all four totals as streams, and took 78,000 in place of 26,000. With two streams in that group it refused the file. The second release has the fault too.

**Cause.** `findSectionSums` (internal/streamlist/sums.go) does not recognize the sum of one row, so it never ends that section, and compares every later
subtotal with a sum that includes it. `isSumOfLastRows` misses the grand total, because the rows above it add up to twice its amounts.

**Fix.** The import first tests whether the whole list divides into groups of any size with a subtotal each, below or above, and perhaps a grand total at either end. It then
names all of those rows. Equal pairs alone are no evidence, so it needs a larger group or the grand total.

**Rejected option.** Ending a section after any two equal rows would refuse most lists with price tiers.

**Cost.** A valid list of exactly that form needs `--allow-sum-rows`.

**Test.** `TestSumRowsAreNamedWhateverTheirLabel` in internal/streamlist.

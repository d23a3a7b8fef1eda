# A group of one stream hides every later subtotal and the grand total

Status: open

**Found by.** An independent test of the operator's tools, commands and books.

**Promise.** An import refuses a row whose amounts are the sums of other rows.

**Symptom.** A sheet had three groups with a subtotal each, and a last row `Overall Total`. The first group had one stream. The import exited with 0,
funded all four totals as streams, and took 78,000 in place of 26,000. With two streams in that group it refused the file. The second release has the fault too.

**Cause.** `findSectionSums` (internal/streamlist/sum_rows.go) does not recognize the sum of one row, so it never ends that section, and compares every later
subtotal with a sum that includes it. `isSumOfLastRows` misses the grand total, because the rows above it add up to twice its amounts.

**Test.** test/reproductions/tools/one-row-section-hides-sums.sh

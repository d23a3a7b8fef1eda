# A subtotal above its section becomes a funded stream

Status: fixed

**Found by.** An independent test of the ledger, money and books, in a dry run.

**Cause.** The check of [subtotal-row-becomes-stream](subtotal-row-becomes-stream.md) looked for a sum below each section, and above
only for the whole file. A pivot table puts each subtotal above its group.

**Fix.** If there is no sum below a section, the same scan runs from the last row upward.

**Cost.** More valid files need `--allow-sum-rows`, such as one whose first row equals the next two together.

**Test.** `TestSumRowsAreNamedWhateverTheirLabel` in internal/streamlist.

# The activation of rules 5 removes an empty deposit from past statements

Status: open

Known issue (Stalls and wrong reports): The statements of a sponsor that has never funded a stream lose their two lines of a deposit of 0 at the activation of rules 5. No amount changes.

**Found by.** A tester of the operator's tools, who recorded every answer about each settled epoch through an upgrade.

**Cause.** Rules 4 list the deposit if the key has a stream now. Rules 5 list it from its first movement, and a stream with a `funding` of 0 has none.

**Considered.** Neither a stream's record nor the archive has its time of creation, and a sponsor's first 65,536 stream IDs have no fee whose movement could date it.
Listing the deposit of every sponsor, or of each that has a stream now, changes other past statements instead. An index of first streams needs a new archive format, and so a rebuild on every node.

**Test.** `tools/activation-drops-empty-deposit` in test/reproductions, an expected failure.

# After a repeated request, every statement of the account was wrong

Status: fixed

Found by an independent test of the books.

**How it showed.** Until the ledger's next entry, a statement of any past period opened and closed one fee too low.

**Cause.** Statements derive past amounts from the present balance and the recorded movements. The balance included the repeat's
fee, and the movements did not yet ([retry-bricks-ledger](retry-bricks-ledger.md)).

**Fix.** Rules 3 record the fee at once. Under rules 2 the statement's present balance includes the deferred fees again.

**Cost.** None.

**Test.** `TestRepeatListsItsFeeInItsOwnRecord`.

# A ledger member could be replaced by one with the same node key

Status: fixed

Found by an independent reading of the membership rules; it was not run on real processes.

**Cause.** Keys were compared only among the members after the change. The removed member keeps running until the beacon has a new key, and
peers identify a node by its key, so two members would have shared one connection.

**Fix.** Rules 3 reject an added member whose key belongs to a member that is current or still holds the beacon's key.

**Cost.** Moving a member to another address needs a new key.

**Test.** `TestLedgerMemberCannotBeReplacedUnderItsOwnKey`.

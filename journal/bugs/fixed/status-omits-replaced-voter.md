# `ledger status` omits a replaced member that still votes

Status: fixed

**Found by.** An independent test of the operator's tools.

**Symptom.** Member 4 replaced member 3 and did not start. The command listed 1, 2 and 4, although the voters were 1, 2 and 3.

**Cause.** It asked only the members in the ledger's state, which drops the old member at once.

**Fix.** `NodeStatus` lists the beacon's participants. The command also asks those that are no longer members, and says that they
are still needed.

**Cost.** A field in `NodeStatus`. A member that still votes after the beacon has a new key is not listed; it is removed as soon as
its successor has caught up.

**Test.** `TestLedgerStatusListsAReplacedMemberThatStillVotes` in internal/cli.

# The removal of a new member brings back a destroyed one

Status: fixed

**Found by.** An independent test of the operator's tools, by reading. A test then showed it.

**Symptom.** Member 4 replaced member 3, and died before it approved the new key. Members 1 and 2 activated that key alone, so
member 3 left and was destroyed, as the guide says. `admin remove-member 4` then made 3 a member again. The next key waited for
it, so member 4 never left either.

**Cause.** The fix of [undo-replace-drops-member](undo-replace-drops-member.md) took a missing approval to mean that the old member
was still running.

**Fix.** A replacement can be undone only while the old member takes part in the beacon. Consensus removes it only after that.

**Cost.** None. Only rules 3 undo replacements.

**Test.** `TestRemovalDoesNotBringBackAMemberThatHasLeftTheBeacon` in internal/ledger/machine.

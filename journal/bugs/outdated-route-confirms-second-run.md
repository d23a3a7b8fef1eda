# A replaced relay that has not learned of its move lets two runs be confirmed

Status: open

**Found by** the design of the fix for [move-during-partition-revives-run](move-during-partition-revives-run.md).

**Symptom.** A relay is replaced, and neither it nor one of two publishers has learned of that. A partition gives that publisher a majority of the old
route, and the other a majority of the new one. If the standby starts after the move, both get messages confirmed. A subscriber that started in the
higher run ignores the lower one, and reports no gap.

A related case, [a gap that began too late](gap-begins-above-confirmed-message.md), is fixed.

**Cause.** The two sides exchange no message, and each sees what it would see if the other were dead. A relay serves its last route without a time limit,
so that streams flow during a ledger outage.

**Fixes considered; none was built.** A lease on the route, or a record of each takeover on the ledger, stops confirmations or takeovers during its
outages ([sequence-numbers](../sequence-numbers.md)). Waiting for the replaced relay never ends if it is dead.

**Test.** `TestStandbyOnAnOutdatedRouteSupersedesNoRunSilently` in internal/publishercore is an expected failure.

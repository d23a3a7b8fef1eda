# A replaced relay that has not learned of its move lets two runs be confirmed

Status: open

**Found by** the design of the fix for [move-during-partition-revives-run](move-during-partition-revives-run.md).

**Symptom.** A relay is replaced, and neither it nor one of two publishers has learned of that. A partition gives that publisher a majority of the old
route, and the other a majority of the new one. If the standby starts after the move, both get messages confirmed. A subscriber that started in the
higher run ignores the lower one, and reports no gap.

A related case reports a gap that begins too late. After a move without the previous majority, a publisher gets its waiting messages confirmed. A
subscriber that started in a standby's run covers them only if it sees the start of the publisher's next run. If a third run, a lost range or an
unproven end comes first, its gap begins at its head. That happened in 3 of 12 seeded histories that added random faults to such a move, so the property
test checks the waiting message only in histories without them. It needs no further fault: when the partition ends, the standby's next run is such
a third run. In each of three real runs, one or two of three subscribers lacked about 32 confirmed messages that no gap covered. Without the test's
exemption, 29 of 72 histories failed, each only for that message and each with a later gap.

**Cause.** The two sides exchange no message, and each sees what it would see if the other were dead. A relay serves its last route without a time limit,
so that streams flow during a ledger outage.

**Fixes considered; none was built.** A lease on the route, or a record of each takeover on the ledger, stops confirmations or takeovers during its
outages ([sequence-numbers](../sequence-numbers.md)). Waiting for the replaced relay never ends if it is dead. Beginning every subscription's first
gap at 0 would cover the second case, but would misstate the range after every crash. Never confirming the waiting messages would
close it too, but every later `Flush` would fail after the loss of a majority, even without a standby.

**Test.** `TestStandbyOnAnOutdatedRouteSupersedesNoRunSilently` in internal/publishercore and `TestGapCoversASupersededRunWhoseSuccessorIsUnseen` in
internal/subscribercore are expected failures. test/reproductions/clients/outdated-route-confirms-second-run.sh shows the second case.

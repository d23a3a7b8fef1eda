# A member that never starts keeps later ones out of the beacon, so a minority's crash stops it

Status: fixed

**Found by** an independent test of the operator's tools, on real processes.

**Symptom.** A ledger grows from 3 members to 7. Member 4 never starts, and 5 to 7 become voters. Two founders crash, so 4 of 7 run. Transfers are acknowledged, but no round is
revealed, and `export` times out. `ledger status` shows `beacon_ready` and no problem. The documented undo, `admin remove-member 4`, is rejected with the approvals of all four,
because only the founders' count. Commit a889453 stops revealing too. If member 4 starts, and crashes with the founders, rounds continue.

The guide says that such a member "costs no fault tolerance".

**Cause** (read). `isNewHolderAbsent` delays the key generation until every added member runs, and `changeLedgerMembers` accepts further additions meanwhile. The key therefore stays
with the three founders. A restore that discards the key should lead to the same state while one lost member is still listed (not run).

**Wrong guess.** Settlement does not stop at once, probably because the leader keeps the dead holders' last clock reports. It stopped after a restart of the four with `--lost-members`.

**Fix.** The key generation waits for an absent member only while the active key tolerates at least as many crashes as the new one would. A majority of the members then includes enough holders.
A Go test confirmed the case of the restore.

**Rejected options.** Refusing a further change would block the replacement of lost members after a restore, one at a time. Leaving the absent member out of the key needs agreement on who is absent, and so a new kind of entry.

**Cost.** The absent member then counts toward the threshold, as it counts toward a majority of the members. With 3, 5 or 7 members that costs nothing; with 6 the beacon tolerates one crash, and 5 alone would tolerate two.

**Test.** `TestMemberThatNeverStartsKeepsNoLaterOneOutOfTheBeacon` and `TestLostMemberKeepsNoReplacementOutOfTheBeaconAfterARestore` in internal/ledger/machine.

# A member that never starts keeps later ones out of the beacon, so a minority's crash stops it

Status: open

**Found by** an independent test of the operator's tools, on real processes.

**Symptom.** A ledger grows from 3 members to 7. Member 4 never starts, and 5 to 7 become voters. Two founders crash, so 4 of 7 run. Transfers are acknowledged, but no round is
revealed, and `export` times out. `ledger status` shows `beacon_ready` and no problem. The documented undo, `admin remove-member 4`, is rejected with the approvals of all four,
because only the founders' count. Commit a889453 stops revealing too. If member 4 starts, and crashes with the founders, rounds continue.

The guide says that such a member "costs no fault tolerance".

**Cause** (read). `isNewHolderAbsent` delays the key generation until every added member runs, and `changeLedgerMembers` accepts further additions meanwhile. The key therefore stays
with the three founders. A restore that discards the key should lead to the same state while one lost member is still listed (not run).

**Wrong guess.** Settlement does not stop at once, probably because the leader keeps the dead holders' last clock reports. It stopped after a restart of the four with `--lost-members`.

**Test.** test/reproductions/tools/unstarted-member-costs-fault-tolerance.sh.

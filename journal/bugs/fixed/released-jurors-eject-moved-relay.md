# Jurors of release 77964582 ejected a relay that moved during its case

Status: fixed

**Found by** a tester of the fixes of the audit, in 2 of 2 runs.

**Symptom.** The ledger and the moving relay are upgraded, and the other relays are not. The relay moves during its follow-up jury, and is ejected.

**Cause.** [The fix for moves](../../current-observations.md#a-move) was in the jurors alone. Earlier ones keep dialing the former address, and the ledger counted their votes.

**Fix.** Under rules 5 a panel records the accused's first move. Downtime that ends after it confirms nothing unless the ballot has `follows_moves`, which only current jurors set. An excused follow-up jury is drawn once more.
The upgrade activates rules 5 before it restarts the relays. Rules 4 cannot change, so a network that stays on them keeps the fault of its release.

**Wrong guess.** That the ledger must know which address a juror has dialed. It only needs to know which jurors check.

**Rejected.**

- Announcing the move as a restart works under rules 4, but uses up the jury's one restart. Released jurors keep an address for up to half an epoch, and fail whenever the former daemon stops.
- Letting `relay update` wait for the jury's end delays every move, also once all relays are upgraded.
- Excusing every vote near a move lets a dropper end each jury with one.

**Cost.** While released jurors hold over a third of the seats, a dropper without skips can void each jury by a move. Their votes still take the pay for the time of their misses.

**Tests.** `TestMissesAfterAMoveEjectOnlyIfTheirJurorsFollowMoves`, `TestSeatStatesThatItFollowsMovesOnceTheLedgerRecordsOne`, and `relays/released-jurors-eject-moved-relay` in test/reproductions.
That script ran its ledger under rules 4. It now activates rules 5 first, as the upgrade does, and is otherwise unchanged.

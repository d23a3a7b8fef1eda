# After a tie or a move, a message that only a minority holds can be confirmed

Status: fixed

**Found by.** A reading of the code during the fix of [earlier-minority-run-supersedes-standby](earlier-minority-run-supersedes-standby.md),
which had the same fault. It was shown in the publisher's model, not on real processes.

**Cause.** A publisher continues in a higher generation after it wins a tie, or moves without the previous majority. A relay that followed the
other run, and learns of the new one from a peer, then shows the publisher's own run with a head that covers a message which it discarded.

**Fix.** Such a relay does not count for the messages before the takeover that it had not acknowledged. After a move this applies to the
relays of the previous route that showed no proof.

**Rejected option.** Applying it to the added relays too would fail the waiting messages whenever those hear from a peer first. An added relay
that followed a standby on the new route belongs to [outdated-route-confirms-second-run](outdated-route-confirms-second-run.md).

**Cost.** If a majority of the previous route returns that way, `Flush` fails although they may have the messages from their peers. Since
[move-during-cut-fails-flush](move-during-cut-fails-flush.md) that rule applies only to relays of the second release.

**Test.** `TestRelayThatLearnsOfAWonTieFromAPeerConfirmsNoEarlierMessage` and `TestRelayThatLearnsOfAMoveFromAPeerConfirmsNoEarlierMessage` in
internal/publishercore.

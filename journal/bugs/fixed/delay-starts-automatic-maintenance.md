# A link that only delays packets puts an honest relay into maintenance

Status: fixed

**Found by** the run at [full scale](../../full-scale.md#what-the-full-run-found), in which 16 honest relays on five overloaded machines entered maintenance, and lost no message.

**Promise.** An honest relay keeps its pay (P8).

**Cause.** The link test counted every retransmission as a loss. A path that stalls for 0.8 s retransmits one ping twice, and does so on all 16 paths at once.
On a later cluster 47 of 49 retransmissions were reported as duplicates.

**Fix.** Duplicates do not count, a ping counts once, and two consecutive checks must agree; see [self-check](../../self-check.md#delay-is-no-loss).

**Test.** `test/reproductions/core/own_loss.py stalls`, in which the relay left after 41 s and now stays. In internal/daemon/relaynode: `TestRetransmissionOfADeliveredSegmentIsNoLoss`,
`TestOnlyARetransmissionWithoutADuplicateIsALossAndOnlyOnceForEachPing` and `TestLossDuringOneCheckAtATimeStartsNoMaintenance`.

# A relay that knows of a move confirms a second run on the previous route

Status: fixed

**Found by** the design of the fix for [move-during-partition-revives-run](move-during-partition-revives-run.md). It was part of
[outdated-route-confirms-second-run](outdated-route-confirms-second-run.md).

**Symptom.** A relay is replaced, and neither it nor one of two publishers has learned of that. A partition gives that publisher a majority of the old
route, and the other a majority of the new one. Both exit with 0, and a subscriber of the higher run misses the lower one without a gap.

**Cause.** The other relays of the old majority knew of the move, but an acknowledgement did not say so.

**Fix.** It now states the relay's route. A publisher with an earlier one counts that relay only together with half of the stated relays. Without them
it confirms nothing, and starts only a minority run. The rule holds until the new route is in use, because the publisher would otherwise confirm its
waiting messages on the old one at the moment when it learns of the move.

**Rejected options.** Not counting such a relay at all stops every publisher that misses one move, and delays confirmations at each move. Applying one
relay's statement to all lets a single liar stop the stream.

**Cost.** Two fields in `StreamAck`, which the second release ignores and does not send. A publisher without the ledger confirms nothing after the relay
count has more than doubled, and tolerates fewer dead relays after a smaller growth.

**Test.** internal/publishercore/later_route_test.go, and `TestAckStatesTheRouteAtAttachAndOnceAfterAChange` in internal/relay. With `CONTROL=1`,
test/reproductions/clients/outdated-route-confirms-second-run.sh showed the loss before the fix.

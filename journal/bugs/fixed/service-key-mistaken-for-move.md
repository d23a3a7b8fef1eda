# An issuer takes a move of a closed stream for a change of its service key

Status: fixed

**Found by** reading the code for [service-key-after-closure-loses-messages](service-key-after-closure-loses-messages.md).

**Symptom.** While a subscriber is away, the publisher key is replaced, the stream moves, it closes, and the service key is replaced. If no
issuer has the last route, the subscriber gets a possible gap in place of messages that the relays retain.

**Cause.** `applyLastKeys` (internal/issuer/closed_stream.go) saw two route changes and a new key change, as it would if both keys had been
replaced before the closure. It granted a ticket of the new service key, which the relays refuse.

**Fix.** Under rules 3 a sponsor's record has the time of its last service key change. A key that is later than the stream's last key change
came after the closure. Under rules 2 the issuer still cannot tell.

**Cost.** One time and one round for each sponsor.

**Test.** `TestLastGrantLeadsToTheRemainingMessages` and `TestBrowserFollowsTheLastGrantToTheRemainingMessages` in test/datapath.

# An issuer takes a move of a closed stream for a change of its service key

Status: open

**Found by** reading the code for [service-key-after-closure-loses-messages](service-key-after-closure-loses-messages.md).

**Symptom.** While a subscriber is away, the publisher key is replaced, the stream moves, it closes, and the service key is replaced. If no
issuer has the last route, the subscriber gets a possible gap in place of messages that the relays retain.

**Cause.** `applyLastKeys` (internal/issuer/closed_stream.go) sees two route changes and a new key change, as it would if both keys had been
replaced before the closure. It grants a ticket of the new service key, which the relays refuse.

**No fix was tried.** The ledger does not record which service key a stream had at its closure, and adding that changes its state.

**Test.** `TestServiceKeyThatFollowsAMoveANewPublisherKeyAndTheClosureLosesNoMessage` in test/datapath is an expected failure.

# A clean publisher restart reports a gap when one relay answers after a second

Status: open

**Found by.** An independent test of the clients.

**Promise.** After `Close` the next publisher continues without a gap if every relay answers within 3 s (docs/publisher.md, Restarts and standbys).

**Symptom.** No process fails. The publisher's round trip to one of five relays takes 0.7 s, so that relay answers after 1.4 s. About half of
eight `publish` commands in a row give every subscriber a possible gap, so `subscribe` exits with 1. With the same delay there is none if that
relay cannot reach its peers.

**Cause.** The publisher claims after `minorityTimeout`, and counts the pending relay as a possible witness. That relay has had no publisher for a
second, so it follows a peer and gets the claim from it. Its first acknowledgement then proves the publisher's own run. For such a proof `handleProof`
(internal/publishercore/election.go) can only keep `feed.isWitness`, which `HandleConnect` has cleared.

**Test.** [slow-relay-gives-clean-restart-gap.sh](../../test/reproductions/clients/slow-relay-gives-clean-restart-gap.sh)

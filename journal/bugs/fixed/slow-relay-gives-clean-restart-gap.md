# A clean publisher restart reports a gap when one relay answers after a second

Status: fixed

**Found by.** An independent test of the clients.

**Promise.** After `Close` the next publisher continues without a gap if every relay answers within 3 s (docs/publisher.md, Restarts and standbys).

**Symptom.** No process fails. The publisher's round trip to one of five relays takes 0.7 s, so that relay answers after 1.4 s. About half of
eight `publish` commands in a row give every subscriber a possible gap, so `subscribe` exits with 1. With the same delay there is none if that
relay cannot reach its peers.

**Cause.** The publisher claims after `minorityTimeout`, and counts the pending relay as a possible witness. That relay has had no publisher for a
second, so it follows a peer and gets the claim from it. Its first acknowledgement then proves the publisher's own run. For such a proof `handleProof`
(internal/publishercore/election.go) can only keep `feed.isWitness`, which `HandleConnect` has cleared.

**Fix.** While the run may be certain, the first claim waits for every relay's proof, for up to `witnessTimeout`.

**Failed attempts.** Taking `witness` from an acknowledgement that proves the publisher's own run was rejected: the flag may stem from
another publisher's empty run, which that proof hides.

**Cost.** With a silent relay, a start after a clean end takes one more round trip than its 3 s.

**Test.** `TestCleanRestartIsNoGapIfASlowRelayFollowsItsPeer` in internal/publishercore.

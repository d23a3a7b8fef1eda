# A clean restart of the publisher just after a relay's restart reports a possible gap

Status: fixed

**Found by** one failure of `TestRandomizedFaultsLoseNoMessage/0` in test/datapath under CPU load.

**Symptom.** Subscribers got "the end of a publisher's run is unknown" although `Close` succeeded and every relay answered. No message was lost.

**Cause** (traced). A restarted relay can get the `RunEnd` from a peer before the publisher has dialed it again. Its answer to `Attach` then shows that end, which satisfied
`HasEnded`, and `Close` raced with the write of the publisher's own copy. Only a publisher's frame makes a relay a witness, so the next run was uncertain.

**Wrong guesses.** `may_have_forgotten` (31a2add) and the exchange of proofs (03dcab2). The test's relays have no run file and its route never changes.
Six runs of the test on one core passed. A loop of two relay restarts and a publisher restart, 15 times in each network, failed in 2 of 24 networks, each time
after an answer to `Attach` with the `RunEnd` and without `witness`.

**Fix.** `HasEnded` counts a relay once it shows the `RunEnd` as a witness. The loop then passed in 144 networks, with 10 such answers.

**Cost.** In that case `Close` takes one more round trip, within the same limit of 3 s.

**Test.** `TestEndReachesARestartedRelayThatHasItFromAPeer` in internal/publishercore. Its model relay now becomes a witness by a duplicate frame too, as the real one does.

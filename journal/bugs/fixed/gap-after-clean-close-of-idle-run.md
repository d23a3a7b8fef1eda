# A clean publisher restart repeats the gap of an earlier crash

Status: fixed

Found by an independent test of the clients.

**Promise:** after `Close` the next publisher continues without a gap, if every relay answers and none has restarted, joined or left
(docs/publisher.md, Restarts and standbys).

**How it showed:** a publisher is killed, and its successor starts. A subscriber starts after that. The successor closes cleanly before
it has sent a message, and a third publisher sends one. The subscriber reports a possible gap, so `subscribe` later fails, although
no fault happened in its lifetime. If the successor sends one message, there is no gap.

**Cause:** the `RunEnd` of a run without a batch still has `IsPreviousUncertain`, so `claimRun` (internal/publishercore/election.go)
passes the flag on, as a subscriber that missed the empty run needs. The header cannot say that the uncertainty ends at the empty run's
start, and `checkContinuity` (internal/subscribercore/order.go) reports it again for each later generation.

**Fix:** the frame stays uncertain, but if every relay is a witness it states where the uncertainty ends, in a field that no receiver
reads in such a frame (internal/wire/uncertainty.go). Subscribers of the second release report the gap as before.

**Rejected:** a new flag, which wire version 2 refuses. The key ID of the heartbeat, because a relay forwards only its latest frame, which may
already be the batch. Continuing in the very next generation, because a subscriber that a lying relay took to a later one would ignore the run.

**Cost:** a real run ID passes for such a statement with a probability of at most 2^-29, and far less once the stream has a message.

**Tests:** internal/publishercore/uncertainty_test.go, and the three `empty_run` cases of `TestStartScenarios` in internal/subscribercore, whose
vectors the browser core replays.

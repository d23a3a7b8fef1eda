# A clean publisher restart repeats the gap of an earlier crash

Status: open

Found by an independent test of the clients.

**Promise:** after `Close` the next publisher continues without a gap, if every relay answers and none has restarted, joined or left
(docs/publisher.md, Restarts and standbys).

**How it showed:** a publisher is killed, and its successor starts. A subscriber starts after that. The successor closes cleanly before
it has sent a message, and a third publisher sends one. The subscriber reports a possible gap, so `subscribe` later fails, although
no fault happened in its lifetime. If the successor sends one message, there is no gap.

**Cause:** the `RunEnd` of a run without a batch still has `IsPreviousUncertain`, so `claimRun` (internal/publishercore/election.go)
passes the flag on, as a subscriber that missed the empty run needs. The header cannot say that the uncertainty ends at the empty run's
start, and `checkContinuity` (internal/subscribercore/order.go) reports it again for each later generation.

**Script:** `test/reproductions/clients/gap-after-clean-close-of-idle-run.sh`

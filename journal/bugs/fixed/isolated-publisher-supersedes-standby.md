# A publisher that started without the ledger stops its standby when the partition ends

Status: fixed

**Found by.** An independent test of the clients.

**Promise.** A stream belongs to the publisher that started last (docs/publisher.md, Restarts and standbys).

**Symptom.** A publisher starts on a host that reaches neither the ledger nor the relays. A standby starts 10 s later, and publishes.
When the partition ends 5 s after that, the first publisher takes over, and the standby exits with 1 as superseded. 3 of 3 runs. If
the first publisher reaches the ledger throughout, the standby stays, as in
[earlier-publisher-supersedes-standby](earlier-publisher-supersedes-standby.md).

**Cause.** `hasLaterPublisher` (internal/publishercore/start_order.go) dates the start by `election.startedAt`. `newStreamLocked`
(publisher/routes.go) sets that when the routes arrive, so the time that `Open` waited for them does not count.

**Fix.** The streams that `Open` finds are dated by its call.

**Cost.** None.

**Test.** `TestWaitForTheRoutesDoesNotMakeAPublisherTheLaterOne` in internal/publishercore.

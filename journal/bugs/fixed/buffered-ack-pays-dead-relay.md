# An Ack that a publisher reads after a pause pays a relay that was down during a ledger outage

Status: fixed

**Found by** an independent test of the fix of [paused-publisher-pays-dead-relay](paused-publisher-pays-dead-relay.md).

**Promise.** A relay is paid only for time that it served, also while the ledger is down.

**Symptom.** During a ledger outage the publishers are paused for 26 s. A relay crashes 1 s into the pause, and is down for 24 s. In two runs, 4 of 24 and 7 of 48 streams
paid it for all but 0.4 s. Without the pause, each of 48 streams left it unpaid for 22 to 24 s. The second release has the fault too, on 8 of 48 streams.

**Cause** (read). The relay's last `Ack` waits in the publisher's socket. `recordService` (internal/publishercore) ends the service period at the time when that `Ack` is read,
so the period includes the pause. Usually `retryFeed` runs first and ends the period. The earlier fix covers only the start of the next period.

**Fix.** The publisher finds its own pauses of 5 s or more by the gaps in a timer, and subtracts them from every period that it reports (publisher/service_pause.go). No order of
goroutines after the pause matters. That also covers a relay that was paused or cut off meanwhile.

**Rejected option.** Starting a new period after a long gap between two answers. An idle stream's gap is `T/20`, and a slow link lengthens it.

**Cost.** Relays that kept running lose the pay for such a pause on idle streams too, as they did on busy ones. A shorter pause still counts as service.

**Test.** `TestAckAfterAPauseIsNoEvidenceOfServiceInIt` and `TestPauseTrackerSubtractsOnlyLongPauses` in publisher.

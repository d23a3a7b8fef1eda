# One paused relay made two publishers stop each other in a ledger outage

Status: fixed

**Found by** an independent check of clients' histories, in `second_upgrade` with seed 42003. It was never released.

**Symptom.** A standby started just before a ledger outage, and ran provisionally. The old publisher then moved above it, so the standby exited as
superseded. The ledger returned with the standby registered, so the old publisher exited too. Subscribers got gaps, and the stream had no publisher.

**Cause.** Without the ledger, a publisher continues above a provisional run that has gone silent, so that one short `publish` cannot stop a stream. One relay's
report of silence sufficed, and a relay that resumes from a pause of 8 s makes that report about a live publisher.

**Fix.** Most of the relays that follow the later run must report it. Requiring all of them would let one lying relay stop the stream until the ledger returns. A signed
`RunEnd` still needs only one relay.

That left two cases. The first relay to answer was "one of one", so the reports must now last for 5 s. And a standby that most relays really lose, and whose start the
ledger had accepted without an answer, still stopped as unregistered. A publisher that has submitted a start now stops only on the ledger's word.

**Tests.** `TestOnlyMostRelaysShowThatAProvisionalStandbyIsSilent`, `TestFirstReportDoesNotShowThatAProvisionalStandbyIsSilent` and
`TestStandbyWithAnUnansweredStartOutlastsTheRunThatNumberedAboveIt` in `internal/stream/publishercore`.

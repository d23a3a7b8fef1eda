# A publisher that restarted during a ledger outage yielded to its crashed predecessor

Status: fixed

**Found by** the stream simulation, in about 1 of 1,000 histories, once it checked that a superseded publisher has a successor. It was never released.

**Symptom.** A publisher crashes, and another starts while the ledger is down. When the ledger returns, the second exits with "it started later", and the stream has no publisher.

**Cause.** It measured the age of the unended run by the ledger's time, which is that of the last seal before the outage. The run so seemed younger than the publisher itself.

**Fix.** The age is measured by the later of the ledger's time and the publisher's network time. An error then leads to a takeover, which leaves a publisher.

**Test.** `TestRestartDuringAnOutageDoesNotYieldToItsCrashedPredecessor` in internal/stream/publishercore.

# After an outage of the relays, the earlier publisher can stop its standby

Status: open

**Found by.** An independent test of the clients.

**Promise.** A stream belongs to the publisher that started last (docs/publisher.md, Restarts and standbys).

**Symptom.** While the relays are paused, a publisher starts and, 10 s later, a standby. When the relays resume, the first publisher takes the stream
and the standby exits with 1 as superseded. That happened in every run with round trips of 400 and 300 ms, and for 3 of about 100 streams on loopback.

**Cause.** `advanceElection` (internal/publishercore/election.go) calls `hasLaterPublisher` only in `phaseReading`. Both publishers read the proofs
before either has claimed. From then on the higher generation wins, and `handleProof` claims again without comparing the start times in the run IDs.

**Test.** [simultaneous-claims-ignore-start-order.sh](../../test/reproductions/clients/simultaneous-claims-ignore-start-order.sh)

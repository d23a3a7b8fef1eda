# After an outage of the relays, the earlier publisher can stop its standby

Status: fixed

**Found by.** An independent test of the clients.

**Promise.** A stream belongs to the publisher that started last (docs/publisher.md, Restarts and standbys).

**Symptom.** While the relays are paused, a publisher starts and, 10 s later, a standby. When the relays resume, the first publisher takes the stream
and the standby exits with 1 as superseded. That happened in every run with round trips of 400 and 300 ms, and for 3 of about 100 streams on loopback.

**Cause.** `advanceElection` (internal/publishercore/election.go) calls `hasLaterPublisher` only in `phaseReading`. Both publishers read the proofs
before either has claimed. From then on the higher generation wins, and `handleProof` claims again without comparing the start times in the run IDs.

**Fix.** The start times decide in every phase (internal/publishercore/start_order.go). A publisher never stops for the run of one that
started earlier: it claims again or, if it is running, continues above that run, as a minority run until a majority follows. A publisher
without a majority stops for the open run of one that started later, unless a replaced key signed it.

**Failed attempts.** Taking the generation from the start time was rejected: after a move it could number a run below one that the new relays never saw.

**Cost.** If a majority followed the earlier publisher while the standby had unconfirmed messages, the standby goes on, but every later `Flush` fails.
A run that begins over 68 minutes after its publisher's start wins by its generation, as does one of an earlier version. The random ID of such a
version appears to state an earlier start once in about 30,000 starts, and that publisher is then superseded.

**Test.** `TestStartOrderDecidesBetweenOverlappingClaims` and `TestOnlyThePublisherThatStartedLastSurvivesLinkFaults` in internal/publishercore.

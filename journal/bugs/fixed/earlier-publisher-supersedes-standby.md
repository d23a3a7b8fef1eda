# A publisher that started earlier stops its standby when a partition ends

Status: fixed

Found by an independent test of the clients.

**Promise:** a stream belongs to the publisher that started last, and the other gets `ErrSuperseded` (docs/publisher.md, Restarts and
standbys).

**How it showed:** a publisher starts on a host that cannot reach the relays. A standby starts 10 s later, and publishes. When the
partition ends 10 s after that, the first publisher takes over, and the standby exits with 1 as superseded. Subscribers get a gap, and
none of the standby's further lines. 3 of 3 runs. If the first publisher reached the relays before the partition, the standby stays.

**Cause:** a stream stays in `phaseReading` without a limit while no relay answers. `claimRun` (internal/publishercore/election.go) then
claims a generation above every run that the relays show. It does not compare the generation of that run, which is a network time,
with its own start (`Config.MinGeneration`).

**Fix:** A run ID holds its publisher's start time. A publisher that has not yet claimed stops when the latest open run's
publisher started over 5 s after it. Comparing with that run's generation would stop the later of two publishers that one
outage held back. Stopping after a claim could stop both, because the claim may have superseded the other.

**Cost:** A run ID has 32 random bits instead of 64. A publisher that first reaches only relays which never saw the standby
still takes over.

**Test:** `TestPublisherThatStartedLastKeepsTheStreamAfterAPartition` in internal/publishercore.

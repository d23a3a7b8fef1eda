# An earlier publisher's minority run stops the standby that a majority confirms

Status: fixed

**Found by.** An independent test of the clients.

**Promise.** A stream belongs to the publisher that started last (docs/publisher.md, Restarts and standbys).

**Symptom.** A publisher starts in a partition with two of five relays, which are paused. A standby starts 10 s later on the other side, and gets its
lines confirmed. The two relays resume, and 15 s later the partition ends. The standby exits with 1 as superseded.
[earlier-publisher-supersedes-standby](earlier-publisher-supersedes-standby.md) names this as a cost of its fix, but the guide has no such exception.

**Cause.** The minority run has the higher generation, because it was claimed later. `handleProof` (internal/publishercore/election.go) stops a running
publisher for any higher generation, although that run has confirmed nothing and its publisher started first.

**Fix.** A minority ID states its publisher's start too, so the rule of
[simultaneous-claims-ignore-start-order](simultaneous-claims-ignore-start-order.md) applies to it.

**Failed attempts.** Superseding every minority run once, to see whether its publisher insists, was rejected: a later standby would lose the
messages that it had buffered during the partition.

**Cost.** A minority ID has 20 random bits instead of 32. Two publishers share a run, and its key, with a probability of 2^-20 if they
start in the same second, or both without a known start, and claim minority runs of the same generation.

**Test.** `TestMinorityRunOfAnEarlierPublisherDoesNotStopTheStandby` in internal/publishercore.

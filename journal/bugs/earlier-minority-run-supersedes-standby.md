# An earlier publisher's minority run stops the standby that a majority confirms

Status: open

**Found by.** An independent test of the clients.

**Promise.** A stream belongs to the publisher that started last (docs/publisher.md, Restarts and standbys).

**Symptom.** A publisher starts in a partition with two of five relays, which are paused. A standby starts 10 s later on the other side, and gets its
lines confirmed. The two relays resume, and 15 s later the partition ends. The standby exits with 1 as superseded.
[earlier-publisher-supersedes-standby](earlier-publisher-supersedes-standby.md) names this as a cost of its fix, but the guide has no such exception.

**Cause.** The minority run has the higher generation, because it was claimed later. `handleProof` (internal/publishercore/election.go) stops a running
publisher for any higher generation, although that run has confirmed nothing and its publisher started first.

**Test.** [earlier-minority-run-supersedes-standby.sh](../../test/reproductions/clients/earlier-minority-run-supersedes-standby.sh)

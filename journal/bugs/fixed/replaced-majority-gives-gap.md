# The replacement of a crashed majority reports a gap

Status: fixed

**Found by** an independent test of the publishers and subscribers.

**Promise.** A subscriber that keeps up has no gap while one reachable relay is honest.

**Symptom.** Three of a stream's five relays crash, and the ledger replaces them. The only publisher keeps running, and the other two relays
deliver every message. Each subscriber reports a possible gap, so `subscribe` exits with 1. The second release reports none.

**Cause.** The publisher cannot exclude that a standby has taken over on the three relays, so it starts an uncertain run. That is the stated cost of
the fix for [move-during-partition-revives-run](move-during-partition-revives-run.md).

**No fix is possible** that keeps the report of a loss.

1. In a first history the three relays crash, and nothing is lost.
2. In a second they are cut off together with a standby. It has a majority of the route that it knows, so it confirms a message, as it must during a ledger outage.
   Those hosts then fail for good.

The publisher, the other relays, the ledger and the subscribers have the same inputs in both, so a subscriber reports a gap in both or in neither. The gap is the lesser fault.

An independent check, by reading, upheld the argument. A reset connection does not tell the histories apart, because a firewall can send one, and a later report
would only move the false gap, because the three relays need never return.

**Failed attempt.** Without the uncertain run, only the [exchange of proofs](outdated-route-confirms-second-run.md) would report the standby's run, and it needs one of
the three to return. With that run removed, seven tests of internal/stream/publishercore failed, among them `TestRelayThatJoinsDuringAPartitionConfirmsNoSupersededRun`.

**Fix.** [The ledger orders the runs](../../registered-runs.md). The ledger shows that no standby has taken over, so a move needs no agreement. The stream simulation's `clean` profile moves to any relays and permits no gap.

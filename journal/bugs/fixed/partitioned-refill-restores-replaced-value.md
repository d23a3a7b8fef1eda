# A relay that restarts during a partition makes a successor put back replaced values

Status: fixed

**Found by** a tester of the clients, on real processes.

**Symptom.** Values were confirmed at relays 1 to 3 of five, and the publisher crashed. Relay 1 restarted while 2 and 3 were unreachable. After a successor's first message, `--latest` printed the replaced value of 10 of 10 streams, without a gap.

**Cause.** The refill counted dials, not answers. Relay 1 copied the outdated log of relay 4, and the successor took any relay with a frame for a witness, so 1, 4 and 5 were a majority.

**Fix.** One rule ends a refill: the relay hears a publisher or a current peer, has the recorded end, has an answer from every peer, or has asked each and has answers from a majority that are witnesses themselves (no `Close.is_unproven`).
Until then it repeats the requests that failed, and names the run in `StreamAck.unproven_run_id`, so that a successor does not count it. Both fields are additions to wire 3.

**Not chosen.** Counting any three answers: two relays that restart together would vouch for each other. Needing every peer: one dead relay would then cost the values in each rolling restart.

**Cost.** In the case above the successor now waits 10 s for the other two, and then drops the values with a warning. `/readyz` still needs only one attempt at each peer, or a dead relay would keep all others unready.
A peer of an earlier release [counts as a witness](upgrade-beside-dead-relay-drops-values.md), and such a publisher ignores the fields.

**Tests.** `TestRefilledRelayIsAWitnessOnlyOnceAMajorityOfWitnessesHasAnswered` in internal/stream/relay, `TestRelayThatCopiedAnOutdatedPeerIsNoWitness` in internal/stream/publishercore, and the script of this name in test/reproductions/clients.

# A second run stays hidden after the partition if the one substituted relay has stopped

Status: fixed

**Found by** an independent test of the delivery.

**Promise.** A confirmed message is delivered or reported as a gap. If a stream moves during a partition and each side confirms a run, the gap follows the
partition (docs/subscriber.md), "once an honest relay of the old majority reaches the new route" ([lasting-partition-hides-second-run](lasting-partition-hides-second-run.md)).

**Symptom.** A publisher and three of five relays are cut off. The ledger substitutes one of the three, a standby takes over, and a subscriber starts. The first
publisher then gets a line confirmed. The substituted relay stops, and the partition heals. The other two never stop, follow the new route, and store the branch in
`runs.json`. The subscriber neither receives the line nor reports a gap, and exits with 0. If the substituted relay keeps running, it reports the gap.

**Cause.** `reviewRouteChangeLocked` (internal/relay/proof_exchange.go) leaves the exchange to the relay that has left if the route version rose by exactly 1, as it does in
a substitution. The relays that stay record the branch, but only an exchange sets its `announceAt`. So one relay that is down or lies hides the run, although two honest
ones have its proof. Maintenance raises the version by 2, so every relay exchanges then; the reproduction of the earlier fix used maintenance.

**Fix.** Every relay exchanges after every change of the relays, so none depends on another. Asking only the relays that joined would depend on those.

**Cost.** A move of a stream with n relays takes about n² dials instead of n. A relay still makes at most eight a second. In a simulated partition with 30 relays, each
used 0.027 cores instead of 0.013; those were single runs, of builds with other changes too, on a busy machine.

**Test.** The case `substitution of a stopped peer` of `TestSubscribersLearnOfARunThatAnEarlierRouteAcknowledged` in internal/relay.

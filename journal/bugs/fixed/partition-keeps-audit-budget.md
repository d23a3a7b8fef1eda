# A partition stops deliveries, but the audit keeps their budget

Status: fixed

**Found by.** The scenario `honest-partitions`, which exited with 1 at 1.21% alone on a machine.

**Promise.** Audit messages stay under 1% of the deliveries of any three epochs.

**Cause.** With 30% of the hosts cut off for 75 s, deliveries fell by over 40%. The publishers and issuers that would report the fall were cut off too, so the
sentinel's capacity stayed within a tenth, and the outage's reports made it spend that. The 1,627 flags were no cause: with their replies they are under 0.1%.

On an overloaded machine two runs reached 2.4% and 2.5%, at load averages of 200 to 590 on 32 cores. In both the standby sentinel began to audit beside the active one, with a full budget
of its own, and spent 15,000 and 24,000 messages. The sockets also carried about a third more than the samples counted.

**Tried.** The trials got a model of a partition's majority side, for tests. These are the worst three epochs of eight seeds. Each deduction applies only during a shared outage.

| the sentinel deducts from its budget | both partitions | the long one, and ten droppers after it |
|---|---|---|
| Nothing, as now | 0.96% to 1.07% | 1.04% to 1.15% |
| Its own and the panels' share of the deliveries without a present relay or a current report | 0.79% to 0.96% | 0.77% to 0.92% |
| Only its refill and the panels' share, and only for expired reports | 0.88% to 1.02% | 0.91% to 1.00% |

The second row was undone, because it [kept a dropper in the network](shared-outage-stops-sentinel.md) when relays crashed and no delivery stopped. The third leaves no margin, and the model
is about 0.15 points below real processes. Nothing tells the ledger how many subscribers a partition has cut off.

A capacity that follows the confirmed deliveries, no samples of absent relays, and both together each left 1.07% to 1.31% in a harsher model, from 1.14% to
1.27%. The sentinel spent its savings when the partition healed.

On real processes the samples also [cost more than they are charged](backlog-samples-exceed-audit-budget.md) when a partition heals. A further run on a busy machine reached 1.29% in the three epochs that cover the heal and the short partitions, and 0.86% in the first three.

**Fix.** [The audit pool](../../audit-pool.md) credits only the deliveries that a publisher and an issuer still confirm, less the share of absent relays in a shared outage. Standbys
share it. Nobody samples a relay that is absent in a shared outage.

**Test.** `TestPartitionKeepsAuditTrafficUnderItsLimit` in internal/sim/trials.

# A partition stops deliveries, but the audit keeps their budget

Status: fixed

**Found by.** The scenario `honest-partitions`, which exited with 1 at 1.21% alone on a machine.

**Promise.** Audit messages stay under 1% of the deliveries of any three epochs.

**Cause.** With 30% of the hosts cut off for 75 s, deliveries fell by over 40%. The publishers and issuers that would report the fall were cut off too, so the
sentinel's capacity stayed within a tenth. The outage's reports made it spend that. The 1,627 flags were no cause: with their replies they are under 0.1%.

**Fix.** While the ledger shows a shared outage, a sentinel deducts from its budget what it and the panels earn from the deliveries that lack a present relay or a current
report. Otherwise an unconfirmed rate still pays, because its publisher may only lack the ledger. The trials got a model of a partition's majority side, for tests.

| virtual time, eight seeds | before | after |
|---|---|---|
| Both partitions of the scenario: audit messages in the worst three epochs | 0.96% to 1.07% | 0.79% to 0.96% |
| The long one, with ten droppers that start as it heals | 1.04% to 1.15% | 0.77% to 0.92% |
| Those droppers ejected in time, and the slowest | 80 of 80, 75 s | 80 of 80, 70 s |

No honest relay was ejected. Real processes ran only on an overloaded machine, where the first three epochs had 1.17% before and 1.04% after.
[The later ones exceeded the limit by more](audit-traffic-exceeds-limit.md). The scenario has not run alone since.

**Failed attempts.** A capacity that follows the confirmed deliveries, no samples of absent relays, and both together each left 1.07% to 1.31% in a harsher model, from 1.14% to
1.27%. The sentinel spent its savings when the partition healed.

**Cost.** The sentinel samples less during a shared outage. In the flapping partition, the median dropper took about twice as long.

**Tests.** `TestPartitionKeepsAuditTrafficUnderItsLimit` in internal/sim/trials, and `TestSentinelLosesTheBudgetOfUnconfirmedDeliveriesOnlyInASharedOutage` in internal/audit.

# Samples of a relay that catches up cost more than their budget is charged

Status: fixed

**Found by.** The scenario `ledger-faults` on real processes, which exited with 1 at 1.27%. An [earlier run](../../single-machine-runs.md) had 0.91%.

**Promise.** Audit messages stay under 1% of the deliveries of any three epochs.

**Symptom.** The 2 s after a partition healed carried 4,467 audit messages, against about 60 before the partition. Of those, 3,223 were deliveries to samples. With only the scenario's two partitions,
on a busy machine, two runs reached 1.37% and 1.48%, and one of a889453 0.99%. The meter has not changed since then.

`reference` reached 1.32% in [one run in which deliveries were late](../slow-handshakes-hide-periodic-silence.md), and 0.83% to 0.99% in three on a machine with no other work. Its excess was mostly deliveries to samples too:

| messages of the whole run | a889453, 0.80% | 7b5df67c, 1.32% | 7bd1f7f3, 0.83% to 0.99% |
|---|---|---|---|
| Deliveries to samples | 62,803 | 130,012 | 73,086 to 85,981 |
| Other frames of samples | 49,752 | 66,286 | 49,483 to 53,653 |
| Loss reports and calls of sentinels | 7,811 | 11,472 | 10,403 to 10,860 |
| Receipts, transactions, tickets and probes | 13,882 | 15,800 | 13,961 to 14,353 |

**Cause.** The sentinel spends its savings when a partition heals, on the relays that were reported. Those are still catching up. A new subscription gets up to 48 old batches at once, the limit of its first ticket.
The sample leaves at the first old frame, so it reads none of the others, and it charges no batch from over two deadlines before it opened. It estimates the batches in flight at its close from those that it has charged.

Logs of each sample's charge, and of each delivery at the relays' sockets, showed:

| run, on a busy machine | charged to budgets | at the sockets |
|---|---|---|
| The two partitions, the sentinel in the 8 s around the first heal | 2,600 | 5,000 |
| The same, all auditors in a whole second run | 7,500 | 10,600, of which 1,800 went to connections with 25 or more deliveries |
| `honest-partitions`, all auditors | 57,300 | 71,200, of which 3,600 were older than two deadlines |

a889453 has the same rule, and presumably left more of its budget unspent. The sentinel now also samples every relay in turn, and peers audit while they reach no sentinel. Their parts of the rise were not measured.

**Fix.** A sentinel pays for the old batches that it reads. For those that it leaves unread it pays what the relay's next acknowledgement shows that it has caught up, up to the ticket's limit.
A relay that inflates its samples that way slows only its own. Peers and seats pay for no backlog, because the sampled relay could use up their few messages.

**Test.** `TestSampleChargesTheBacklogOfARelayThatCatchesUp` and `TestRelayThatInflatesItsSamplesSpendsOnlyItsOwnRate` in internal/audit.

# Receipts take audit traffic over 1% when many relays drop

Status: open

Known issue (Droppers): Receipts take audit traffic to 1.25% in a small network where a sixth of the relays serve only auditors.

**Found by** `scenarios/adversaries/recognized-auditors-partition.toml`, with 1.30%. Its rate was then doubled, until the [review of loosened checks](../loosened-checks.md).

**Promise.** P4, which has no condition on the number of droppers. The scenario has about 240,000 deliveries an epoch, a pilot's.

**Symptom.** Audit messages in the worst three epochs:

| Messages a second on each stream | Real processes | Virtual time, seeds 1 to 3 |
|---|---|---|
| 1 | 1.30%; 1.25% | 1.10%; 1.15%; 1.11% |
| 2 | [1.06%](../trials-and-machines.md#a-former-counters-claims-on-real-processes) | 0.94%; 1.00%; 0.98% |

The full-scale run at a050a4fd had [1.05%](../full-scale.md#the-second-run-of-three-epochs), with a path for receipts that has been removed.

**Cause.** Receipts and loss reports arrive unasked, and their number follows the subscribers that lose messages, not the deliveries. In virtual time they are 70% of the audit messages. With ten issuers most receipts also take a hop to the counter.

**Test.** `TestReceiptsKeepAuditTrafficUnderItsLimit` in internal/sim/trials, an expected failure. The scenario exits with 1.

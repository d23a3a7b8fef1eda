# After an issuer's restart a dropper keeps most of its pay for two epochs, if most accounts are free

Status: fixed

**Found by** an independent test of the issuers and pay.

**Promise.** Billed accounts' receipts burn the pay of a relay that serves only auditors. An issuer's start excuses only an outage, for a presence grace (docs/withholding.md).

**Symptom.** 50 of 400 accounts are billed. The only issuer restarts cleanly, with its data directory, in epoch 1. A relay drops 30% from epoch 2 on. Receipts withhold
1,730 of its 30,000 in epoch 2, and 6,276 in epoch 3. Without the restart they withhold 28,498 in each.

**Cause** (read). `measureStreamLoad` (internal/issuer/withholding.go) counts every inherited subscriber as billed, so a free one counts as a billed one without loss until it renews, up to
2.25 epochs later. A killed one counts for three. The weights are shares of the epoch's peak, so each epoch with such a tick is diluted. The receipt log has the earlier billed counts.

**Fix.** The issuer reads each position's billed and free counts from the last tick in its receipt log, and subtracts the subscribers that have renewed since.
On real processes receipts then withheld 28,419 and 28,491. Keeping only the billed share was rejected on paper: a receipt makes a billed subscriber renew
first, so it would count nearly twice.

**Cost.** A start without that log, or over three epochs after its last tick, still counts every inherited subscriber as billed, which favors the relay.

**Test.** `TestRestartKeepsTheBilledCountOfInheritedSubscribers` in internal/issuer.

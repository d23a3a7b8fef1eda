# When some subscribers return to their issuer after a long partition, a relay's allowed loss counts twice

Status: fixed

**Found by** an independent test of the audit and receipts.

**Promise.** A relay within its allowed 1% keeps its pay where every account is billed (docs/withholding.md, The burn).

**Symptom.** A relay omits 0.85% of every subscriber's batches. Half of the 100 billed subscribers cannot reach the issuer for longer than a lease, and return at an epoch's end.
Receipts withhold 988 and 1,044 of that epoch's 30,000 in two runs. They withhold nothing in the other epochs, or without the partition.

**Cause** (read). The fix of [expired-leases-burn-allowed-loss](expired-leases-burn-allowed-loss.md) takes the greater of two loads in `measurePeaks` (internal/withholding/weight.go):
that of the ticks, and that of the senders without a lease. The ticks showed only the connected half, so each half weighs as the whole relay, and the two claims add up to 1.7%.

**Fix.** The senders that came without a lease after the epoch's last tick add to that tick's load. `delivery_loss_ms`, which bounds the burn, then counts each lost delivery once.
On real processes nothing was withheld.

**Rejected option.** Weighing the connected subscribers' `loss_ms` against that sum too. A few of a relay's own accounts could then dilute it with improbable receipts.

**Cost.** In such an epoch `loss_ms` is still too high, by half in this case. That affects only a relay which exceeds its allowed loss.

**Test.** `TestCountedAndUncountedSubscriptionsClaimTheirDeliveriesOnce` in internal/withholding.

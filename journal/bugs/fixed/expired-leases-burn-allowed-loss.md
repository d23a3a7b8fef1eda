# After a long time without their issuer, subscribers burn the pay of a relay that loses 0.5%

Status: fixed

**Found by** an independent test of the issuers and pay.

**Promise.** A relay within its allowed 1% keeps its pay where every account is billed (docs/withholding.md, The burn).

**Symptom.** The only issuer runs, but its port is unreachable for longer than a lease. The 100 billed subscribers continue on their reserve tickets, and a relay omits 0.5% of each one's
batches. The port reopens at an epoch's end. Receipts withhold 3,755 and 7,677 of that epoch's 20,000 in two runs, and nothing if the port stays open.

**Cause** (read). The leases have expired, so every tick of the epoch shows no subscription. Each receipt then weighs as the whole relay, as
[after an issuer's removal](removed-issuer-burns-allowed-loss.md). Before commit 7aecb3b, a restart of 7 s in that epoch cost all of its pay too.

**Fix.** A relay's load is at least that of the senders which came without a lease, so their claim is at most their mean loss. On real processes nothing was withheld.

**Cost.** None. The issuer still does not know the uncounted subscribers that lost nothing. A loss that is confined to the others then weighs as it does
[where few accounts are billed](../allowed-loss-costs-pay.md).

**Test.** `TestUncountedSubscriptionsClaimTheirMeanLoss` in internal/withholding.

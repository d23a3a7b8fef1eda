# A new relay count voids most receipts until the subscribers renew, so a dropper keeps its pay

Status: fixed

**Found by** an independent test of the promises.

**Promise.** Billed accounts' receipts burn the pay of a relay that serves only auditors (docs/withholding.md).

**Symptom.** All 100 accounts are billed, and such a relay drops half of their batches. The sponsor raises `relay_count` from 5 to 6. In the next epoch 9% to 15% of the
relay's pay is withheld, and 97% without the update. No fault is needed. The second release has it too.

**Cause** (read). The primary's position is the slot modulo the relay count, so the update gives most slots another primary. A subscriber whose relay stays on the stream
learns that only at its renewal, up to 2.25 epochs later. `checkReceiptLocked` (internal/issuer/receipt_table.go) tests its receipt against that epoch's routes alone, and refuses it.
`isAboutPrimary` (internal/auditnode/relay.go) should discard its loss reports in the same way.

**Fix.** The issuer also accepts each primary that the lease's grants named in that epoch. It counts a billed subscription at its granted primary. Counted by slot, a relay would have
more receipts than subscriptions, and an outage would cost more than its length. Loss reports are unchanged: an auditor knows only the ticket's slot, and they only direct its samples.
A relay that began to drop 12% at such an update was ejected after 18 s with a sentinel, and after 16 s without one, in one run each.

**Cost.** A search of the route for each billed lease at each tick.

**Test.** `TestReceiptCountsForTheGrantedPrimaryAfterANewRelayCount` in internal/issuer.

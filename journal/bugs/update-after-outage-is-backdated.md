# A transaction at the end of a ledger outage takes effect from its start

Status: open

**Found by.** An independent test of the ledger, money and books.

**Promise.** An update changes a stream's pay when the epoch ends. Service during an outage is paid at the price of the epoch in which it was served.

**Symptom.** One of three ledger nodes was dead, and another was paused for 130 s, from epoch 1 to epoch 7. In epoch 7 the sponsor raised one
stream's pay from 1,000 to 100,000 and closed another stream. Both commands waited for the ledger and succeeded. Epochs 1 to 9 of the first
stream cost 801,000 instead of 207,000, because epochs 2 to 7 had the new price. The relays of the second got 263 for service worth 6,800.

**Cause.** A transaction that precedes the first seal after an outage is applied at the old ledger time, so the update belongs to epoch 1.
`clockDispute.update` (internal/ledger/member/clock_dispute.go) turns that race into the rule: after an outage of over two minutes it delays the
seal while a member is missing, or for ten minutes while a clock contradicts it, and the nodes accept transactions meanwhile. With all three
nodes back, the seal came first in one run. From the code, maintenance, leaving and a lower relay count are dated in the same way.

**Test.** [update-after-outage-is-backdated.sh](../../test/reproductions/core/update-after-outage-is-backdated.sh)

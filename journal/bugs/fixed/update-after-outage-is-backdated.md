# A transaction at the end of a ledger outage takes effect from its start

Status: fixed

**Found by.** An independent test of the ledger, money and books.

**Promise.** An update changes a stream's pay when the epoch ends. Service during an outage is paid at the price of the epoch in which it was served.

**Symptom.** One of three ledger nodes was dead, and another was paused for 130 s, from epoch 1 to epoch 7. In epoch 7 the sponsor raised one
stream's pay from 1,000 to 100,000 and closed another stream. Both commands waited for the ledger and succeeded. Epochs 1 to 9 of the first
stream cost 801,000 instead of 207,000, because epochs 2 to 7 had the new price. The relays of the second got 263 for service worth 6,800.

**Cause.** A transaction that precedes the first seal after an outage is applied at the old ledger time, so the update belongs to epoch 1.
`clockDispute.update` (internal/ledger/member/clock_dispute.go) turns that race into the rule: after an outage of over two minutes it delays the
seal while a member is missing, or for ten minutes while a clock contradicts it, and the nodes accept transactions meanwhile. With all three
nodes back, the seal came first in one run. From the code, maintenance, leaving and a lower relay count are dated in the same way.

**Fix.** After the launch, a node holds a transaction back while the ledger's time is more than a round and a grace behind the
time that a majority's clocks have reached, and answers `unavailable` if that lasts. Transfers and the admin's repairs of the ledger pass. The check is
outside the state machine, so it protects networks on rules 2 as well.

**Wrong guess.** The node's last median clock is as old as the ledger's time after a pause, so the check uses its own clock and its offset.

**Cost.** Those transactions wait for the first seal after an outage, and are unavailable while the ledger seals no round. One that a
node had accepted before the outage is still dated at that moment.

**Test.** `TestTransactionAfterAnOutageIsNotDatedAtItsStart` in internal/ledger/node.

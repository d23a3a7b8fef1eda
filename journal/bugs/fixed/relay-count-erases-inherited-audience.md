# A new relay count after an issuer's restart erases the audience, so a dropper goes unaudited

Status: fixed

**Found by** an independent test of the clients and issuers.

**Promise.** Audiences are current or marked as unconfirmed (docs/books.md), and a relay that drops 10% is ejected within three epochs.

**Symptom.** The sponsor's daemon restarts, and a stream's relay count rises from 5 to 6 at that epoch's end. The ledger then confirms 0 of 100 connected subscribers until they renew, up
to 2.25 epochs later. Among 12 relays with a sentinel, one that began to drop 30% at that time was still active after three epochs. Without the restart the count stays at 100, and
that relay is ejected within 0.8 epochs. The second release erases the count too.

**Cause** (read). `audience.setPositionCount` (internal/issuer/audience.go) recounts only the leases, and drops every `InheritedCount`. The issuer reports the result, and auditors
sample no position without a subscriber.

**Fix.** The issuer spreads the inherited subscribers over the new positions, as the ledger does with its report. It does the same when its first read of the counts and its route
differ in length, which dropped one position's subscribers.

**Cost.** Until the inherited subscribers have renewed, their division among the positions is an estimate.

**Test.** `TestNewRelayCountKeepsTheInheritedAudience` in internal/issuer.

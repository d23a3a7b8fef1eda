# A closure just before a ledger outage ends with a possible gap

Status: open

**Found by.** The history checker's `gaps`, on seed 626921849 with 50 faults.

**Promise.** A subscriber that keeps up has no gap while one reachable relay is honest.

**Symptom.** A stream was closed under 6 s after a kill of the ledger's majority, and 0.3 s before an outage of 30 s. All three subscriptions had the last message, and ended with a possible gap.
Two did so 12 s after the closure, when all five relays were running.

**Cause.** The issuer knew of the closure. A relay proves the end only once its own view shows it, and `maintainDrain` gives up after 10 s without an answer.
That the relays had missed the closure is inferred from that delay; their logs do not state it.

**Rejected options.** None was built. A relay that still carries the stream can confirm a message, so its head proves no end. Waiting for it would keep the subscription open
[until the ledger returns](closed-stream-waits-for-ledger.md). A fix needs a statement of the closure that a relay can verify without the ledger.

**Test.** `TestClosureThatOnlyTheIssuerKnowsEndsWithoutAGap` in internal/subscribercore is an expected failure. `gaps` still reports it.

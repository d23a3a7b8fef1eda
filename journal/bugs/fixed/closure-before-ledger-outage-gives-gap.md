# A closure just before a ledger outage ends with a possible gap

Status: fixed

**Found by.** The history checker's `gaps`, on seed 626921849 with 50 faults.

**Promise.** A subscriber that keeps up has no gap while one reachable relay is honest.

**Symptom.** A stream was closed under 6 s after a kill of the ledger's majority, and 0.3 s before an outage of 30 s. All three subscriptions had the last message, and ended with a possible gap.
Two did so 12 s after the closure, when all five relays were running.

**Cause.** The issuer knew of the closure. A relay proves the end only once its own view shows it, and `maintainDrain` gives up after 10 s without an answer.
Relays that are cut off from the ledger just before a closure gave the same gap on real processes.

**Fix.** With a last grant the issuer tells each relay of the closure, on a connection that its service key authenticates (`ProofExchange.stream_closed`). The relay drains
the stream as at any closure, and stores the notice. The notice is void once the relay's view has a later round that still lists the stream, so neither a restore of the
ledger nor a false notice stops a stream for longer. Subscribers are unchanged.

**Rejected on paper.** A relay that still carries the stream can confirm a message, so its head proves no end. Waiting for it would keep the subscription open
[until the ledger returns](closed-stream-waits-for-ledger.md). A statement that subscribers carry would change both of them, and need a signature of its own.

**Cost.** Each issuer that gives a last grant dials each of the stream's relays once. The thief of a service key can interrupt the sponsor's streams until the key is
replaced. The gap remains if the issuer reaches no majority of the relays, or has a service key that they do not know.

**Test.** `TestClosureThatOnlyTheIssuerKnowsEndsWithoutAGap` and its browser version in test/datapath, and internal/relay/closure_notice_test.go. The test of that name in
internal/subscribercore had no issuer, and is removed.

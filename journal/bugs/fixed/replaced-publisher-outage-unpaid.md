# A ledger outage is unpaid if the publisher key is replaced just after it

Status: fixed

**Found by.** An independent test of the ledger, money and books.

**Promise.** Relays that served during a ledger outage, and held their positions then, are paid for it on the publisher's report.

**Symptom.** Relays served three streams through an outage of 21 s, and the sponsor ran `stream update --publisher` after the first seal.
Two epochs paid 98.5 s of 120 s. When the key was replaced 12 s later, they paid all of it.

**Cause.** Only the old key's publisher has the evidence. `reportService` (internal/ledger/state/unobserved_time.go) ignores a report that the
stream's present key did not sign, and `publish` exits on the new route before its next tick, which comes every `T/20`.

**Fix.** Under rules 3 a key that is replaced while the ledger awaits reports may still send them until that wait ends, with free
units for them. `publish` does so [when it closes](closed-stream-outage-unpaid.md).

**Cost.** A leaked key can claim that one outage for the relays that held the positions, as it could until its replacement.

**Test.** `TestReplacedPublisherKeyReportsTheOutageBeforeItsReplacement` in internal/ledger/state.

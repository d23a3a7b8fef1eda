# A ledger outage is unpaid if the publisher key is replaced just after it

Status: open

**Found by.** An independent test of the ledger, money and books.

**Promise.** Relays that served during a ledger outage, and held their positions then, are paid for it on the publisher's report.

**Symptom.** Relays served three streams through an outage of 21 s, and the sponsor ran `stream update --publisher` after the first seal.
Two epochs paid 98.5 s of 120 s. When the key was replaced 12 s later, they paid all of it.

**Cause.** Only the old key's publisher has the evidence. `reportService` (internal/ledger/state/unobserved_time.go) ignores a report that the
stream's present key did not sign, and `publish` exits on the new route before its next tick, which comes every `T/20`.

**Test.** [replaced-publisher-outage-unpaid.sh](../../test/reproductions/core/replaced-publisher-outage-unpaid.sh)

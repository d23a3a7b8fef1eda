# One issuer that is cut off from the ledger makes its share of the jurors abstain, so cases expire

Status: fixed

**Found by** an independent test of the promises.

**Promise.** A relay that drops 10% is ejected within three epochs, and any of a sponsor's issuers serves any stream (docs/sponsor.md). A partition may delay
an ejection, but here every ledger node, every relay, the sentinel and an issuer are connected.

**Symptom.** One of two issuers cannot reach the ledger. The sentinel files its record on a relay that drops 30%, and a fixed part of the relays abstains without a sample.
With 8 of 12 in that part, four cases in a row expired, and the dropper stayed. With 6 of 12, the fourth panel ejected it. If that issuer is killed instead, the ejection takes 4 s.
The second release ejects it, because its jurors [voted without a sample](juror-votes-without-sample.md).

**Cause.** `routeAuditRequest` (internal/issuer/audit_ticket.go) forwards a juror's request to the issuer that its node key selects, and returns any error that one answers with.
Without the ledger, `findSeatBudget` answers `unavailable`. The juror's second attempt, at another issuer, is forwarded there too.

**Fix.** After `unavailable`, as after a failed connection, the issuer serves the request itself, and does so for an epoch without asking again.
The dropper was ejected after 4 s.

**Cost.** For that epoch an auditor can spend its budget once at each issuer.

**Test.** `TestIssuerReplacesABudgetKeeperWithoutALedger` in internal/sponsornode.

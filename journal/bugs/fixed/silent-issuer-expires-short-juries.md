# With short epochs, one silent issuer makes every jury on a record expire

Status: fixed

**Found by** an independent test of the promises.

**Promise.** A relay that drops 10% is ejected within three epochs, and any of a sponsor's issuers serves any stream (docs/sponsor.md).

**Symptom.** The home issuer of a dropper's stream is frozen, and the sponsor's other issuer and its sentinel run. All 21 seats abstain without a sample, in every panel. Four cases
expire in three epochs of 20 s, and the dropper stays. If the issuer is killed instead, so that its port refuses connections, the dropper is ejected.
The second release ejects it, because its jurors [voted without a sample](juror-votes-without-sample.md).

**Cause** (read). `requestTickets` (internal/auditnode/ticket_source.go) asks the home issuer first in every request, and waits 5 s. The other issuer then waits 3 s more
for the silent one if that keeps the juror's budgets (`routeAuditRequest`). A jury on a record has `T/4`, so epochs under about 40 s should be affected.

**Fix.** After a failure, an auditor asks the substitute first for an epoch, and an issuer [skips the silent one](issuer-without-ledger-blocks-jurors.md) for as long.
The dropper was ejected after 17 s.

**Cost.** An auditor's first request in an epoch still waits, so with short epochs a first case can expire.

**Test.** `TestSilentIssuerCostsOneTimeoutAnEpoch` in internal/auditnode.

# Without a sentinel, a relay whose name nobody resolves is paid in full

Status: open

**Found by.** An independent test of the core's promises. [sentinel-without-dns-burns-pay](sentinel-without-dns-burns-pay.md) names it as a cost, but the manuals do not.

**Promise.** A relay that forwards nothing does not keep collecting its share, and the peers' audit works without a sentinel.

**Symptom.** A relay registered a name that only its own host resolved, so it reached itself and nobody else did. After six epochs it had no case and all
of its pay, in two of two runs. With a name that resolved to a closed port it was suspended, as it was with the unresolvable name in the second release.

**Cause.** A failed lookup counts as a missing route, and a peer discards such a sample (`applySample` in internal/audit/engine.go).

**Rejected by argument.** No fix was run. A peer cannot tell this relay from a fault of its own resolver or routes, and a dismissed flag costs its deposit.
A subscriber's report does not decide it, because subscribers without IPv6 also report an honest IPv6 relay. `TestRelayWithoutARouteIsAccusedButNeverEjected`
requires that a peer risks nothing there. A flag of a missing route without a deposit would make false flags free. A fix probably needs the ledger itself to
order connection tests of relays that are present.

**Test.** test/reproductions/core/unresolvable-relay-without-sentinel-is-paid.sh.

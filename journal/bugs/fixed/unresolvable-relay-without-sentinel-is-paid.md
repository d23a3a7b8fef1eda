# Without a sentinel, a relay whose name nobody resolves is paid in full

Status: fixed

**Found by.** An independent test of the core's promises. [sentinel-without-dns-burns-pay](sentinel-without-dns-burns-pay.md) named it as a cost.

**Promise.** A relay that forwards nothing does not keep collecting its share, and the peers' audit works without a sentinel.

**Symptom.** A relay registered a name that only its own host resolved, so it reached itself and nobody else did. After six epochs it had no case and all
of its pay, in two of two runs. With a name that resolved to a closed port it was suspended, as it was with the unresolvable name in the second release.

**Cause.** A failed lookup counts as a missing route, and a peer discards such a sample (`applySample` in internal/audit/engine.go).

**Rejected by argument.** A peer cannot tell this relay from a fault of its own resolver or routes, and a dismissed flag costs its deposit.
A subscriber's report does not decide it, because subscribers without IPv6 also report an honest IPv6 relay. `TestRelayWithoutARouteIsAccusedButNeverEjected`
requires that a peer risks nothing there. A flag of a missing route without a deposit would make false flags free.

**Fix.** The sponsor accuses instead, which needs no deposit. A peer that suspects a relay orders tickets for it. An issuer whose process runs no sentinel then
tries three handshakes, 5 s apart, and files an accusation of path faults if none has a route. That is no evidence, and only obtains a jury.
The reproduction's relay was suspended in its second epoch.

**Cost.** One handshake an epoch for each suspected relay. An issuer that lacks a route or a resolver causes up to one needless jury an epoch, which holds the
accused's pay until it acquits. The issuer does not test a WebSocket URL, so only a sentinel accuses a relay whose URL alone does not resolve.

**Tests.** `TestIssuerAccusesASuspectedRelayWhoseNameDoesNotResolve` in internal/sponsornode, and internal/auditnode/route_checker_test.go.

# Peers with an audit proxy never flag an unreachable relay that has a host name

Status: fixed

**Found by.** An independent test of audits and verdicts.

**Promise.** A relay that forwards nothing does not keep collecting its share, and the peers' audit works without a sentinel.

**Symptom.** Eight relays audited through a working SOCKS5 proxy, without a sentinel (`T` = 60 s). One had a host name that everyone resolved, and a firewall
that discarded every packet to its port. After 2.7 epochs it had no case and all of its pay, in two of two runs. With an IP address, or without the proxy,
it was suspended after 1.4 epochs. The second release opened no case either, in one run that was not traced.

**Cause.** By reading: through a proxy, a timeout for a host name [counts as a missing route](proxy-without-dns-burns-pay.md), and a peer
[discards such a sample](unresolvable-relay-without-sentinel-is-paid.md).

**Fix.** After a failed sample without a route, a peer sends the relay a probe, which uses no proxy. The sample counts if the probe resolves the name,
has a route, and cannot connect either. Jurors with a proxy then suspend the relay.

**Cost.** Each such sample waits for a probe. A relay that ignores every dial from one address, and then gets a probe, can guess that the address is a
peer's proxy. A sentinel sends no probe, so its proxy stays hidden. Peers with a proxy still do not flag a named relay that answers their probes and ignores other dials.

**Test.** `TestPeerCountsAMissingRouteOnlyIfItsProbeCannotConnect` in internal/audit, and `TestProbeIsUnreachableOnlyAfterADialWithARoute` in internal/auditnode.
